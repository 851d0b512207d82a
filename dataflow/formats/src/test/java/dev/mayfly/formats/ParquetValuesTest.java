package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet in which two features meet, such as nulls and a split, or a dictionary and a type. */
class ParquetValuesTest {
  private static final String PLAIN = ", DICTIONARY_SIZE_LIMIT 0";

  @TempDir static Path folder;
  private static Connection duck;

  @BeforeAll
  static void connect() throws SQLException {
    duck = DuckDb.connect();
  }

  @AfterAll
  static void close() throws SQLException {
    duck.close();
  }

  private static byte[] file(String query, String how) throws SQLException, IOException {
    Path file = folder.resolve("a.parquet");
    try (Statement sql = duck.createStatement()) {
      sql.execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, file, how));
    }
    return Files.readAllBytes(file);
  }

  private static MemoryTable table(String columns, byte[] file, String... options) {
    return new MemoryTable(columns, options).with("a.parquet", file);
  }

  private static List<Row> column(Object... values) {
    return Stream.of(values).map(value -> Row.of(new Object[] {value})).toList();
  }

  @Test
  void aTaskMayStartAmongTheNullsOfAStructsField() throws Exception {
    String query =
        "SELECT CASE WHEN i < 1999 THEN {'plan': CASE WHEN i > 1000 THEN 'p' || i END} END"
            + " AS c FROM range(2000) r(i) ORDER BY i";
    MemoryTable table = table("c VARCHAR", file(query, "")).reading("c", "$.plan");
    List<Row> whole = table.rows();
    for (int part = 1; part < 16; part++) {
      assertThat(table.rowsCutAt(table.size() * part / 16).equals(whole)).as("%d", part).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", PLAIN})
  void stringsThatMeanNullStayInTheirRows(String how) throws Exception {
    String query = "SELECT unnest([NULL, '10', '', '20', '-999', NULL, ' -999 ', '30']) AS c";
    assertThat(table("c BIGINT", file(query, how)).rows())
        .isEqualTo(column(null, 10L, null, 20L, -999L, null, -999L, 30L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", PLAIN})
  void nullTextAppliesToStringsThatAreParsed(String how) throws Exception {
    byte[] file = file("SELECT unnest(['10', '-999', ' -999 ', '20']) AS c", how);
    assertThat(table("c BIGINT", file, "null_text", "-999").rows())
        .isEqualTo(column(10L, null, null, 20L));
    assertThat(table("c VARCHAR", file, "null_text", "-999").rows())
        .isEqualTo(column("10", "-999", " -999 ", "20"));
  }

  @ParameterizedTest
  @CsvSource({
    "DOUBLE, SMALLINT, -32768, 32768",
    "DOUBLE, TINYINT, 127, -129",
    "FLOAT, TINYINT, -128, 300",
    "DOUBLE, REAL, 0.1, 16777217"
  })
  void aFloatingNumberMustFitItsDeclaredType(
      String stored, String declared, String good, String bad) throws Exception {
    String query = "SELECT (%s)::" + stored + " AS c, [c] AS l";
    assertThat(table("c " + declared, file(query.formatted(good), "")).rows().getFirst().get(0))
        .hasToString(good);
    byte[] file = file(query.formatted(bad), "");
    for (String column : List.of("c " + declared, "l ARRAY(" + declared + ")")) {
      assertThatThrownBy(() -> table(column, file).rows())
          .hasMessageContainingAll("a.parquet", "row 1", declared);
    }
  }

  @Test
  void microsecondsBeforeAnUnusualTimeAreUnchanged() throws Exception {
    LocalDateTime usual = LocalDateTime.parse("2027-01-05T00:00");
    String query = "SELECT unnest([TIMESTAMP '2027-01-05', 'infinity']) AS c";
    assertThat(table("c TIMESTAMP", file(query, ""), "infinite_times", "clamp").rows())
        .isEqualTo(column(usual, LocalDateTime.parse("9999-12-31T23:59:59.999999")));
    query = "SELECT make_timestamptz(epoch_us(unnest([DATE '2027-01-05', '1850-01-01']))) AS c";
    byte[] old = file(query, ", KV_METADATA {'org.apache.spark.version': '2.4.8'}");
    assertThat(table("c TIMESTAMP", old).rows())
        .isEqualTo(column(usual, LocalDateTime.parse("1850-01-01T00:00")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT", "UBIGINT", "DECIMAL(30,2)"})
  void aWholeNumberIsNotRoundedToADouble(String stored) throws Exception {
    String values = "unnest([1, 9007199254740994, 9007199254740993])";
    byte[] file = file("SELECT %s::%s AS c".formatted(values, stored), PLAIN);
    assertThatThrownBy(table("c DOUBLE", file)::rows)
        .hasMessageContainingAll("a.parquet row 3", "9007199254740993", "BIGINT", "excess_digits");
    assertThat(table("c DOUBLE", file, "excess_digits", "round").rows())
        .isEqualTo(column(1.0, 0x1p53 + 2, 0x1p53));
  }

  /** DuckDB stores every value of an ENUM in the dictionary, as pandas does for a category. */
  @Test
  void onlyTheEntriesThatRowsUseMustFit() throws Exception {
    String query = "SELECT unnest(['1', NULL, '2', '%s'])::ENUM('1', 'unknown', '2', '3') AS c";
    assertThat(table("c BIGINT", file(query.formatted("3"), "")).rows())
        .isEqualTo(column(1L, null, 2L, 3L));
    assertThatThrownBy(table("c BIGINT", file(query.formatted("unknown"), ""))::rows)
        .hasMessageContainingAll("a.parquet row 4", "'unknown' is not a number");
  }
}
