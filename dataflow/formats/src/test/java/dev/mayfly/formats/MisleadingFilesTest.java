package dev.mayfly.formats;

import static dev.mayfly.formats.TextFilesTest.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.Finding;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void skippingBlankLinesSaysNothingOfEmptyRows() {
    assertRefused(csv("account,plan\na,free\n,\n", "blank_lines", "skip"), "line 3", "empty_rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"İl", "\"Screen \"\"in\"\"\"", "\"a,\nb\"", "ǅ", "\tid", "5\"", "ẞ"})
  void aRepeatedHeaderIsSkippedWhateverItsNames(String name) throws IOException {
    for (String header : List.of(name + ",account,plan\n", "\ufeff" + name + ",account,plan\n")) {
      assertThat(csv(header + "1,a,free\n" + header + "2,b,paid\n").rows()).isEqualTo(ROWS);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"order_id,qty,price,store", "order_id,qty,price,shop", "x,y,store,qty"})
  void aLaterHeaderIsRefusedWhereverItsNewNamesAre(String later) {
    String text = "id,price,qty,store\n1,100,1,a\n" + later + "\n3,3,300,b\n";
    for (String columns : List.of("price BIGINT", "price VARCHAR")) {
      assertRefused(
          new MemoryTable(columns, "max_bad_records", "9").with("a.csv", text),
          "line 3",
          "another order");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,qty,b,c,d,e", "a,b,c,d,qty,price", "qty,price,id,u,v,w,x"})
  void aBadRecordWithColumnsNamesIsNotSetAside(String later) {
    String text = "id,price,qty,u,v,w\n1,100,1,a,a,a\n" + later + "\n3,3,300,b,b,b\n";
    assertRefused(
        new MemoryTable("price BIGINT", "max_bad_records", "9").with("a.csv", text),
        "line 3",
        "another order");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shop,units,cost,when",
        "\"Shop\",\"Unit Price (€)\",\"Qty\",\"Day\"",
        ",größe,数量,q1",
        "store,price_2,units,day_1"
      })
  void aLaterHeaderWithNewNamesIsToldByTheTypesOfAllColumns(String later) throws IOException {
    String text = "store,price,qty,day\na,100,1,2027-01-04\n" + later + "\nb,3,300,2027-01-05\n";
    for (int[] needed : new int[][] {{}, {0}, {1}}) {
      assertRefused(sales(text, "max_bad_records", "9").needing(needed), "line 3", "a header");
    }
    assertThat(sales(text, "repeated_headers", "data").needing(0).rows()).hasSize(3);
    assertThat(sales(text, "repeated_headers", "data", "max_bad_records", "1").rows()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,n/a,n/a,unknown",
        "a,unknown,none,",
        "a,unknown,none,2027-01-04",
        "7,unknown,none,never",
        "a,USD 5,five,Jan 4",
        "a,-,?,#N/A",
        "a,NA,none,never",
        "a,NA,secret,never",
        "a,unknown,n/a,never",
        "a,Not available,N.A.,TBD",
        "a,EUR5,x2,Q1",
        "pear,sold out,discontinued,n/a",
        "a,secret,withheld,timed out",
        "a,ERROR,ERR,n/a"
      })
  void aRowWithOddValuesInColumnsThatAreNotReadIsARow(String row) throws IOException {
    assertThat(sales("store,price,qty,day\n" + row + "\n", "null_text", "NA").needing(0).rows())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"p50, p99, p99_ms, p50_ms", "q1, q2, q4, q3", "rev 2026, total, rev 2027, cost 2027"})
  void whereNamesHaveDigitsALaterHeadersMayToo(String a, String b, String laterA, String laterB) {
    Schema declared =
        Schema.of(
            new Schema.Column("host", Type.VARCHAR),
            new Schema.Column(a, Type.INTEGER),
            new Schema.Column(b, Type.INTEGER));
    String text = "host,%s,%s\nx,2,30\nnode,%s,%s\ny,90,4\n".formatted(a, b, laterA, laterB);
    assertRefused(
        new MemoryTable(declared, "max_bad_records", "9").with("a.csv", text),
        "line 3",
        "a header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ip4,lat99,lat50", "_c0,_c1,_c2", "h2,E404,E500"})
  void aLineOfCodesIsARowOnlyIfTheTableSaysSo(String line) throws IOException {
    String text = "host,p50,p99\nh1,2,30\n" + line + "\n";
    String columns = "host VARCHAR, p50 INTEGER, p99 INTEGER";
    assertRefused(
        new MemoryTable(columns, "max_bad_records", "1").with("a.csv", text), "line 3", "a header");
    assertRefused(new MemoryTable(columns).with("a.csv", text).needing(0), "line 3", "a header");

    var table = new MemoryTable(columns, "max_bad_records", "1", "repeated_headers", "data");
    assertThat(table.with("a.csv", text).rows()).hasSize(1);
    assertThat(table.needing(0).rows())
        .containsExactly(Row.of("h1"), Row.of(line.substring(0, line.indexOf(','))));
  }

  @Test
  void wordsForWithheldValuesAreNamesOnlyBesideAnotherName() throws IOException {
    String text = "name,age,pay\nann,30,100\n%s\ncy,40,200\n";
    MemoryTable table =
        new MemoryTable("name VARCHAR, age INTEGER, pay INTEGER", "max_bad_records", "1");
    assertThat(table.with("a.csv", text.formatted("bob,secret,hidden")).rows()).hasSize(2);
    assertThat(table.needing(0).rows()).hasSize(3).contains(Row.of("bob"));
    assertRefused(table.with("b.csv", text.formatted("user,score,hidden")), "line 3", "a header");
  }

  @Test
  void aByteOrderMarkShowsALaterHeaderInAFileThatStartsWithOne() throws IOException {
    String text = "\ufeffaccount,plan\na,free\n\ufefftier,customer\npaid,b\n";
    for (int cut = 0; cut < text.length(); cut++) {
      int at = cut;
      assertThatThrownBy(() -> csv(text).rowsCutAt(at)).hasMessageContainingAll("line 3", "header");
    }
    assertThat(csv(text, "repeated_headers", "data").rows()).hasSize(3);
    assertThat(csv(text.substring(1)).rows()).contains(Row.of("\ufefftier", "customer"));
    assertThat(csv(text.replace("customer", "7")).rows()).contains(Row.of("tier", "7"));
  }

  /** Pandas writes a mark each time that it appends, but so do exports that were joined. */
  @Test
  void aByteOrderMarkInACompressedFileIsInDoubtToo() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (String part : List.of("\ufeffaccount,plan\na,free\n", "\ufeffb,paid\n")) {
      try (GZIPOutputStream member = new GZIPOutputStream(file)) {
        member.write(part.getBytes(UTF_8));
      }
    }
    assertRefused(new MemoryTable(TEXT).with("a.csv.gz", file.toByteArray()), "byte order mark");
    MemoryTable told = new MemoryTable(TEXT, "repeated_headers", "data");
    assertThat(told.with("a.csv.gz", file.toByteArray()).rows()).isEqualTo(ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10:00:00,120 INFO\n%s10:00:09,000 INFO", "SELECT\n%s  z FROM t"})
  void aLogOrAQueryIsOneValueInATableOfText(String frame) throws IOException {
    String value = frame.formatted("c1, -- a comment\n".repeat(9));
    assertThat(csv("account,plan\na,\"" + value + "\"\n").rows())
        .containsExactly(Row.of("a", value));
  }

  @Test
  void aNameWithADigitDoesNotMakeNamesOfAmounts() throws IOException {
    MemoryTable table =
        new MemoryTable("shop VARCHAR, q1 DOUBLE, q2 DOUBLE")
            .with("a.csv", "shop,q1,q2\na,USD 5,USD 6\n");
    assertThat(table.needing(0).rows()).containsExactly(Row.of("a"));
  }

  private static MemoryTable sales(String text, String... options) {
    return new MemoryTable("store VARCHAR, price DOUBLE, qty INTEGER, day DATE", options)
        .with("a.csv", text);
  }

  @Test
  void aByteOrderMarkInsideJoinedFilesIsNoPartOfAValue() throws IOException {
    String text = "\ufeffa,free\n\ufeff\ufeff\"b\nc\",paid\n\ufeffb,paid\n";
    for (int cut = 0; cut < text.length() + 8; cut++) {
      assertThat(csv(text, "header", "false").rowsCutAt(cut))
          .containsExactly(ROWS.getFirst(), Row.of("b\nc", "paid"), ROWS.getLast());
    }
    String objects = "\ufeff{\"plan\":\"free\"}\n".repeat(2);
    assertThat(new MemoryTable(TEXT).with("a.jsonl", objects).rows()).hasSize(2);
  }

  @Test
  void aByteOrderMarkOutranksTheTablesEncoding() throws IOException {
    String[] options = {"encoding", "windows-1252", "header", "false"};
    for (Charset marked : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
      MemoryTable table =
          new MemoryTable(TEXT, options).with("a.csv", "\ufeffZürich,x\n".getBytes(marked));
      assertThat(table.rows()).containsExactly(Row.of("Zürich", "x"));
    }
    assertRefused(csv("Bern,x\n\ufeffZürich,x\n", options), "line 2", "byte order mark");
  }

  @Test
  void anEscapedSeparatorOrLineBreakLosesItsEscape() throws IOException {
    String text = "\"a \\| b\"|\"c\\\nd\\e\\\\\"\nx|y\n";
    for (int cut = 0; cut < text.length(); cut++) {
      assertThat(csv(text, "header", "false", "separator", "|", "escape", "\\").rowsCutAt(cut))
          .containsExactly(Row.of("a | b", "c\nd\\e\\"), Row.of("x", "y"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id INTEGER, query VARCHAR", "query VARCHAR"})
  void aBadLineDoesNotHideStrayQuotes(String columns) {
    String rows = "2,socks,6\n".repeat(5);
    String text = "id,query,cost\n1,\"red shoes,5\n" + rows + "2,so\n" + rows + "3,tv 55\",7\n";
    assertRefused(
        new MemoryTable(columns, "max_bad_records", "5").with("a.csv", text), "quote = 'none'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Acme\n12, Rue de Rivoli\nParis", "Mail\n,a\n,b\n,c\nend"})
  void aFewLinesWithCommasAreStillOneValue(String value) throws IOException {
    MemoryTable table = new MemoryTable("id INTEGER, body VARCHAR");
    assertThat(table.with("a.csv", "id,body\n1,\"" + value + "\"\n").rows())
        .containsExactly(Row.of(1, value));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          VARCHAR | `  "key": 1,`
          VARCHAR | `Main Street,`
          VARCHAR | `  , price`
          VARCHAR | `{"a": 1, "b": 2}`
          BIGINT  | `    11,`
          """)
  void linesOfJsonOrOfAListAreOneValue(String type, String line) throws IOException {
    String value = "[\n" + (line + "\n").repeat(20) + "end\n]";
    MemoryTable table = new MemoryTable("id " + type + ", body VARCHAR");
    table.with("a.csv", "id,body\n1,\"" + value.replace("\"", "\"\"") + "\"\n");
    assertThat(table.needing(1).rows()).containsExactly(Row.of(value));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2,", "  2,socks", "2,\"\""})
  void paddedOrEmptyFieldsDoNotHideStrayQuotes(String row) {
    String text = "id,query\n1,\"red shoes\n" + (row + "\n").repeat(5) + "cut\n3,tv 55\"\n";
    assertRefused(new MemoryTable("id INTEGER, query VARCHAR").with("a.csv", text), "'none'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7,plan,region,0.5",
        "7,region,plan,0.5",
        "a,plan,region,b",
        "a,region,plan,\"-1\""
      })
  void aRowMayHaveNamesInHalfOfItsFields(String row) throws IOException {
    assertThat(csv("account,plan,region,rate\n" + row + "\n").rows()).hasSize(1);
  }

  @Test
  void aHeaderThatMovesHalfOfItsNamesAndRenamesTheRestIsRefused() {
    String text = "first,last,account,plan\nann,lee,a,free\naccount,plan,given,family\n";
    assertRefused(csv(text), "line 3", "a header");
  }

  @Test
  void eachLineOfABadValueCountsInAFileOfOneColumn() {
    MemoryTable table = new MemoryTable("n INTEGER", "max_bad_records", "2");
    assertRefused(table.with("a.csv", "n\n\"1\n2\n3\n4\"\n"), "max_bad_records = 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[%s]", "%s", "{\"items\":[%s]}"})
  void eachObjectOnABadLineIsABadRecord(String line) throws IOException {
    String text =
        "{\"plan\":\"a\"}\n" + line.formatted("{\"plan\":{\"plan\":1}}, {\"plan\":2},{\"plan\":3}");
    assertRefused(
        new MemoryTable(TEXT, "max_bad_records", "2").with("a.json", text), "max_bad_records = 2");
    MemoryTable table = new MemoryTable(TEXT, "max_bad_records", "3").with("a.json", text);
    assertThat(table.rows()).hasSize(1);
    assertThat(table.findings).filteredOn(Finding.BadRecord.class::isInstance).hasSize(3);
  }

  @Test
  void aLineInsideALargerObjectIsNoRow() {
    String text = "{\"account\": \"a\", \"earlier\": [\n  {\"plan\": \"free\"}\n]}\n";
    assertRefused(
        new MemoryTable(TEXT, "max_bad_records", "9").with("a.json", text),
        "line 3",
        "spans lines");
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
    for (String copy : List.of("a.csv.gz", "a.csv.GZ", "a.CSV.Gz")) {
      assertRefused(csv(text).with(copy, MemoryTable.compress("gz", text)), "same rows");
    }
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
