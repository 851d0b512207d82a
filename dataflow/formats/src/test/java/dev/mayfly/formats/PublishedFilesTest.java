package dev.mayfly.formats;

import static dev.mayfly.formats.TextFilesTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job publishes reads back, whatever options the table needs for its other files. */
class PublishedFilesTest {
  private static final String TEXT = "who VARCHAR, url VARCHAR";
  private static final Row ROW = Row.of("é", "/a");

  private static MemoryTable output(String text, int rows, String... options) {
    return new MemoryTable(TEXT, options).with("0.csv", text).published(TEXT, rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void anOutputSaysItselfWhetherItHasAHeader(String header) throws IOException {
    for (String first : List.of("who,url\n", "")) {
      MemoryTable table = output(first + "é,/a\n".repeat(50), 50, "header", header);
      assertThat(table.rowsUnderChurn(0, table.size(), 3, new Random(1)))
          .isEqualTo(Collections.nCopies(50, ROW));
    }
    assertThat(output("who,url\n", 0, "header", header).rows()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(OutputFormat.class)
  void aLongIdIsNotRoundedToADouble(OutputFormat format) throws IOException {
    String key = "0." + format.extension();
    byte[] bytes =
        MemoryTable.write(
            format, Schema.parse("id BIGINT"), List.of(Row.of(1L << 60), Row.of((1L << 53) + 1)));
    MemoryTable table = new MemoryTable("id DOUBLE").with(key, bytes).published("id BIGINT", 2);
    assertRefused(table, "9007199254740993", "more digits than a DOUBLE holds");
    MemoryTable rounding = new MemoryTable("id DOUBLE", "excess_digits", "round");
    assertThat(rounding.with(key, bytes).published("id BIGINT", 2).rows())
        .containsExactly(Row.of(0x1p60), Row.of(0x1p53));
  }

  @ParameterizedTest
  @EnumSource(OutputFormat.class)
  void anOutputHasItsOwnFormatAndCompression(OutputFormat format) throws IOException {
    List<Row> rows = List.of(Row.of("a"), Row.of("b"));
    byte[] bytes = MemoryTable.write(format, Schema.parse("who VARCHAR"), rows);
    for (String other : List.of("csv", "jsonl", "parquet")) {
      MemoryTable table = new MemoryTable("who VARCHAR", "format", other, "compression", "gzip");
      assertThat(table.with("0." + format.extension(), bytes).published("who VARCHAR", 2).rows())
          .isEqualTo(rows);
    }
  }

  @Test
  void theCountOfRowsTellsAHeaderFromARowOfTheSameText() throws IOException {
    for (String header : List.of("true", "false")) {
      for (String first : List.of("who,url", "URL,Who")) {
        MemoryTable table = output(first + "\né,/a\n", 2, "header", header);
        for (int cut = 0; cut <= table.size(); cut++) {
          assertThat(table.rowsCutAt(cut))
              .containsExactly(Row.of((Object[]) first.split(",", -1)), ROW);
        }
      }
    }
  }

  @Test
  void aCountOfRowsGoesOnWhereItWasSaved() throws IOException {
    int rows = 20_000;
    String url = "/".repeat(1000);
    MemoryTable table = output("who,url\n" + ("é," + url + "\n").repeat(rows), rows);
    List<Row> read = new ArrayList<>();
    byte[] state = null;
    for (int life = 0; life < 8 && read.isEmpty(); life++) {
      try (Scan scan = table.open(0, table.size(), state)) {
        MemoryTable.collect(scan.next(1), read);
        state = MemoryTable.save(scan);
      }
    }
    assertThat(read).containsExactly(Row.of("é", url));
  }

  @Test
  void rowsOfNullsAreNeverSkipped() throws IOException {
    assertThat(output("who,url\n,\n", 1, "empty_rows", "skip").rows()).hasSize(1);
    MemoryTable single = new MemoryTable("n BIGINT", "blank_lines", "skip", "empty_rows", "skip");
    assertThat(single.with("0.csv", "n\n\n1\n\n").published("n BIGINT", 3).rows()).hasSize(3);
  }

  @Test
  void withNoColumnListAnOutputsColumnsMatchByName() throws IOException {
    MemoryTable table = new MemoryTable(TEXT, "header", "false", TableOptions.INFERRED, "true");
    assertThat(table.with("0.csv", "/a,é\n").published("url VARCHAR, who VARCHAR", 1).rows())
        .containsExactly(ROW);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"skip_rows=1", "encoding=windows-1252", "separator=;", "quote=none", "escape=\\"})
  void theLayoutOfOtherFilesDoesNotApply(String option) throws IOException {
    assertThat(output("who,url\né,/a\n\"\\\\,\",x\n", 2, option.split("=", -1)).rows())
        .containsExactly(ROW, Row.of("\\\\,", "x"));
  }

  @Test
  void aJobsOwnCodeMayChooseALayoutOrAHeader() throws IOException {
    assertThat(output("who;url\né;/a\n", 1, "separator", ";").rows()).containsExactly(ROW);
    assertThat(output("WHO,Url\né,/a\n", 1).rows()).containsExactly(ROW);
    assertRefused(output("URL,Who\n/a,é\n", 1), "another order than its manifest");
    assertThat(output("User,Page\né,/a\n", 1).rows()).containsExactly(ROW);
    assertRefused(output("User,Page\né,/a\n", 0), "2 records", "0 rows");
  }

  @Test
  void aPublishedNumberHasAPoint() throws IOException {
    String columns = "n DECIMAL(9,3), typed DECIMAL(9,3)";
    MemoryTable table =
        new MemoryTable(columns, "decimal_separator", ",", "thousands_separator", ".")
            .with("0.csv", "n,typed\n1.500,1.500\n")
            .published("n DECIMAL(9,3), typed VARCHAR", 1);
    assertThat(table.rows())
        .containsExactly(Row.of(new BigDecimal("1.500"), new BigDecimal("1500.000")));
  }

  @ParameterizedTest
  @EnumSource
  void optionsForTextApplyOnlyWhereTextIsReadAsAnotherType(OutputFormat format) throws IOException {
    String stored = "s VARCHAR, n BIGINT, d DATE, sn VARCHAR, sd VARCHAR";
    LocalDate day = LocalDate.of(2027, 2, 1);
    byte[] file =
        MemoryTable.write(
            format, Schema.parse(stored), List.of(Row.of("-9", -9L, day, "-9", "01/02/2027")));
    MemoryTable table =
        new MemoryTable(
            "s VARCHAR, n BIGINT, d DATE, sn BIGINT, sd DATE",
            "null_text",
            "-9",
            "date_format",
            "dd/MM/yyyy");
    assertThat(table.with("0." + format.extension(), file).published(stored, 1).rows())
        .containsExactly(Row.of("-9", -9L, day, null, day));
  }

  @Test
  void anErrorNamesTheOutputsPath() {
    MemoryTable table = new MemoryTable("who BIGINT").with("0.csv", "who,url\né,/a\n");
    assertRefused(table.published(TEXT, 1), "the output 'daily'", "line 2");
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSONL"})
  void aRowThatCouldNotBeReadIsNotWritten(OutputFormat format) throws IOException {
    Schema schema = Schema.parse("c VARCHAR");
    int punctuation = format == OutputFormat.CSV ? 0 : "{'c':''}".length();
    String longest = "x".repeat(TableOptions.MAX_RECORD_SIZE - punctuation);
    List<Row> rows = List.of(Row.of("a"), Row.of(longest), Row.of("b"));
    MemoryTable table =
        new MemoryTable("c VARCHAR")
            .with("0." + format.extension(), MemoryTable.write(format, schema, rows));
    assertThat(table.published("c VARCHAR", 3).rows().equals(rows)).isTrue();
    assertThatThrownBy(() -> MemoryTable.write(format, schema, List.of(Row.of(longest + "x"))))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("16 MiB", "parquet");
  }
}
