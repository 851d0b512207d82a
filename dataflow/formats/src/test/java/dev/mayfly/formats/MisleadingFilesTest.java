package dev.mayfly.formats;

import static dev.mayfly.formats.TextFilesTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.Finding;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Well-formed files whose plain reading has the wrong rows give the right ones, or are refused. */
class MisleadingFilesTest {
  private static final String TEXT = "account VARCHAR, plan VARCHAR";
  private static final List<Row> ROWS = List.of(Row.of("a", "free"), Row.of("b", "paid"));

  private static MemoryTable csv(String text, String... options) {
    return new MemoryTable(TEXT, options).with("a.csv", text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"account,plan", "\ufeffAccount,PLAN", "\"account\", \"plan\""})
  void theHeaderOfAJoinedFileIsNoRow(String again) throws IOException {
    String text = "account,plan\na,free\n" + again + "\nb,paid\n";
    for (int cut = 0; cut < text.length(); cut++) {
      assertThat(csv(text).rowsCutAt(cut)).isEqualTo(ROWS);
    }
    assertThat(csv(text).needing().rows()).hasSize(2);
    assertThat(csv(text, "repeated_headers", "data").rows()).hasSize(3);
  }

  @Test
  void aDoubtfulHeaderIsRefused() throws IOException {
    assertRefused(csv("account,plan\na,free\nplan,account\npaid,b\n"), "line 3", "another order");
    assertRefused(csv("account,plan\na,free\n", "header", "false"), "line 1", "repeated_headers");
    String words = "word\na\nword\n";
    assertRefused(new MemoryTable("word VARCHAR").with("a.csv", words), "repeated_headers");
    assertThat(
            new MemoryTable("word VARCHAR", "repeated_headers", "skip").with("a.csv", words).rows())
        .containsExactly(Row.of("a"));
    assertThat(csv("account,plan\naccount,free\nplan,plan\n,plan\n").rows()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {",", " , ", "\"\",\"\""})
  void anEmptyRowNeedsAChoice(String empty) throws IOException {
    String text = "account,plan\na,free\n" + empty + "\nb,paid\n";
    assertRefused(csv(text).needing(), "line 3", "empty_rows");
    assertThat(csv(text, "empty_rows", "skip").rows()).isEqualTo(ROWS);
    assertThat(csv(text, "empty_rows", "data").rows()).hasSize(3);
    assertThat(csv(text).published().rows()).hasSize(3);
  }

  @Test
  void emptyRowsAboveTheHeaderAreSkipped() throws IOException {
    assertThat(csv(",\naccount,plan\na,free\nb,paid\n").rows()).isEqualTo(ROWS);
  }

  @Test
  void aBlankLastLineOfOneColumnNeedsAChoice() {
    for (int drip : new int[] {1, 100}) {
      MemoryTable table = new MemoryTable("a INTEGER").with("a.csv", "a\n1\n\n2\n\n");
      assertRefused(table.dripping(drip), "line 5", "empty_rows");
    }
    assertRefused(new MemoryTable("a INTEGER").with("a.csv", "a\n1\n  \n2\n"), "empty_rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "tsv"})
  void strayQuotesDoNotSwallowRows(String extension) throws IOException {
    String columns = "id INTEGER, query VARCHAR, cost INTEGER";
    String text = "id,query,cost\n1,\"red shoes,5\r\n2,socks,6\n\n3,tv 55\",7\n4,hat,8\n";
    text = extension.equals("tsv") ? text.replace(',', '\t') : text;
    String key = "a." + extension;
    assertRefused(new MemoryTable(columns).with(key, text).needing(), "line 2", "quote = 'none'");
    assertThat(new MemoryTable(columns, "quote", "none").with(key, text).rows()).hasSize(4);
    assertThat(new MemoryTable(columns, "quote", "\"").with(key, text).rows()).hasSize(2);
  }

  @Test
  void linesThatCouldNotBeRowsAreOneValue() throws IOException {
    String text = "id,place\n1,\"12 Main St\nSpringfield, IL\"\n2,\"a\nb\"\n";
    assertThat(new MemoryTable("id INTEGER, place VARCHAR").with("a.csv", text).rows())
        .containsExactly(Row.of(1, "12 Main St\nSpringfield, IL"), Row.of(2, "a\nb"));
  }

  @Test
  void aManifestAmongTheDataIsRefused() throws IOException {
    String[] options = {"missing_columns", "null"};
    MemoryTable table = csv("account\na\n", options).with("m.json", "{\n  \"assembly\": 1\n}");
    assertRefused(table, "m.json", "'assembly'", "glob");
    String events = "{\"ping\":1}\n".repeat(500) + "{\"plan\":\"x\"}";
    assertThat(new MemoryTable(TEXT, options).with("a.json", events).rows()).hasSize(501);
  }

  @Test
  void aFileBesideItsCompressedCopyIsRefused() throws IOException {
    String text = "account,plan\na,free\n";
    assertRefused(csv(text).with("a.csv.gz", MemoryTable.compress("gz", text)), "same rows");
  }

  @Test
  void aScanSaysWhichColumnsItFound() throws IOException {
    MemoryTable table = new MemoryTable(TEXT).with("a.jsonl", "{\"account_id\":1,\"plan\":null}\n");
    assertThat(table.rows()).hasSize(1);
    assertThat(table.findings)
        .hasSize(2)
        .contains(new Finding.ColumnFound("t", "plan"))
        .anySatisfy(
            finding ->
                assertThat(finding.toString())
                    .contains("ColumnAbsent", "the column account.", "'account_id'"));
    table.with("b.csv", "account,plan\n").rows();
    assertThat(table.findings).contains(new Finding.ColumnFound("t", "account"));
  }
}
