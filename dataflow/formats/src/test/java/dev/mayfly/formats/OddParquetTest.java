package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.formats.parquet.StoredColumns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet whose stored values do not mean what their physical type suggests. */
class OddParquetTest {
  private static final List<String> DOCUMENTS =
      List.of(
          "{\"a\":1,\"b\":{\"c\":\"é\\\"\"},\"l\":[{\"n\":1},{\"n\":\"x\"},7,null]}",
          "{\"a\":\"text\",\"b\":{\"c\":\"d\",\"e\":[[],{}]},\"l\":[]}",
          "{\"a\":null,\"aa\":true,\"z\":-1.5}",
          "{\"a\":9007199254740993,\"b\":3}",
          "{}",
          "[1,[2]]",
          "\"plain\"");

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

  private static MemoryTable table(String columns, String query, String how, String... options)
      throws SQLException, IOException {
    Path file = folder.resolve("a.parquet");
    try (Statement sql = duck.createStatement()) {
      sql.execute("COPY (%s) TO '%s' (ROW_GROUP_SIZE 2048%s)".formatted(query, file, how));
    }
    return new MemoryTable(columns, options).with("a.parquet", Files.readAllBytes(file));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ", SHREDDING {'v': 'INTEGER'}",
        ", SHREDDING {'v': 'BIGINT[]'}",
        ", SHREDDING {'v': 'STRUCT(z DOUBLE, a BIGINT, b STRUCT(c VARCHAR), l STRUCT(n BIGINT)[])'}"
      })
  void aVariantIsTheSameJsonHoweverItWasShredded(String shredding) throws Exception {
    String query =
        "SELECT (['%s'])[i %% 8 + 1]::JSON::VARIANT AS v FROM range(5000) r(i)"
            .formatted(String.join("','", DOCUMENTS));
    List<Row> expected =
        IntStream.range(0, 5000)
            .mapToObj(i -> Row.of((Object) (i % 8 == 7 ? null : DOCUMENTS.get(i % 8))))
            .toList();
    MemoryTable table = table("v VARCHAR", query, shredding);
    assertThat(table.rows()).isEqualTo(expected);
    assertThat(table.rowsUnderChurn(0, table.size(), 90, new Random(1))).isEqualTo(expected);
    for (String path :
        List.of("$.a", "$.aa", "$.b.c", "$.b.e[1]", "$.l[1].n", "$[1][0]", "$.value")) {
      assertThat(at(path, table.reading("v", path).rows())).as(path).isEqualTo(at(path, expected));
    }
  }

  private static List<Object> at(String path, List<Row> rows) {
    return rows.stream().map(row -> NestedValuesTest.extract(row.get(0), path, false)).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", SHREDDING {'v': 'INTEGER'}"})
  void aVariantsTypedValuesAreSpelledAsColumnsAre(String shredding) throws Exception {
    String query =
        "SELECT {'d': DATE '2027-01-04', 'm': 1.50, 't': TIMESTAMP '2027-01-04 09:30:00',"
            + " 'u': UUID '00112233-4455-6677-8899-aabbccddeeff'}::VARIANT AS v";
    assertThat(table("v VARCHAR", query, shredding).rows())
        .containsExactly(
            Row.of(
                "{\"d\":\"2027-01-04\",\"m\":1.50,\"t\":\"2027-01-04 09:30:00\","
                    + "\"u\":\"00112233-4455-6677-8899-aabbccddeeff\"}"));
  }

  @Test
  void aCodecThatIsNotSupportedIsNamed() throws Exception {
    MemoryTable table = table("n BIGINT", "SELECT 7::BIGINT AS n", ", COMPRESSION brotli");
    assertThatThrownBy(table::rows).hasMessageContainingAll("a.parquet", "BROTLI is not supported");
  }

  @ParameterizedTest
  @ValueSource(strings = {", SHREDDING {'v': 'INTEGER'}", ", SHREDDING {'v': 'BLOB'}"})
  void aVariantsBytesAreBase64(String shredding) throws Exception {
    assertThat(table("v VARCHAR", "SELECT 'abc'::BLOB::VARIANT AS v", shredding).rows())
        .containsExactly(Row.of("\"YWJj\""));
  }

  @Test
  void jsonInsideANestedValueIsADocument() throws Exception {
    String query =
        "SELECT {'p': j, 'l': [j], 's': j::VARCHAR} AS c"
            + " FROM (VALUES (E'{\"a\":\\n1}'::JSON), ('\"x\"'), (NULL)) r(j)";
    MemoryTable table = table("c VARCHAR", query, "");
    assertThat(table.rows().get(1))
        .isEqualTo(Row.of("{\"p\":\"x\",\"l\":[\"x\"],\"s\":\"\\\"x\\\"\"}"));
    for (String path : List.of("$.p.a", "$.l[0].a")) {
      assertThat(at(path, table.reading("c", path).rows())).containsExactly("1", null, null);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"$.plan", "$.trace.id", "$.list[0].plan"})
  void aFieldThatTheFileLacksIsNullWhateverElseItsStructHolds(String path) throws Exception {
    String query =
        "SELECT {'list': [{'t': INTERVAL 1 DAY}], 'trace': '\\xff'::BLOB} AS c FROM range(2)";
    assertThat(at(path, table("c VARCHAR", query, "").reading("c", path).rows()))
        .containsExactly(null, null);
  }

  @ParameterizedTest
  @CsvSource({
    "DOUBLE, VARCHAR",
    "INTEGER, TIMESTAMP",
    "BOOLEAN, BIGINT",
    "TIME, VARCHAR",
    "UUID, DATE"
  })
  void aColumnOfOnlyNullsIsOfAnyType(String stored, String declared) throws Exception {
    assertThat(
            table("c " + declared, "SELECT NULL::%s AS c FROM range(3000)".formatted(stored), "")
                .rows())
        .hasSize(3000)
        .containsOnly(Row.of((Object) null));
  }

  @Test
  void everyStoredTypeHasAColumnThatReadsIt() throws Exception {
    String query =
        "SELECT true AS a, 1::TINYINT AS b, -1::BIGINT AS c, 4000000000::UINTEGER AS d,"
            + " 18446744073709551615::UBIGINT AS e, 1.5::DECIMAL(30,4) AS f, 1.5::FLOAT AS g, DATE"
            + " '2027-01-04' AS h, TIMESTAMP_MS '2027-01-04' AS i, uuid() AS j, [1] AS k,"
            + " 1::VARIANT AS l";
    String columns =
        "a BOOLEAN, b INTEGER, c BIGINT, d BIGINT, e DECIMAL(20,0), f DECIMAL(30,4), g DOUBLE, h"
            + " DATE, i TIMESTAMP, j VARCHAR, k ARRAY(INTEGER), l VARCHAR";
    MemoryTable table = table(columns, query, "");
    assertThat(StoredColumns.of(table.files().files().getFirst(), table))
        .map(column -> column.name() + " " + column.type())
        .containsExactly(columns.split(", ", -1));
    assertThat(table.rows()).hasSize(1);
  }

  @Test
  void aFileMayLackTheUnusedColumnsIfTheTableSaysSo() throws Exception {
    String columns = "id INTEGER, added VARCHAR";
    MemoryTable lenient = table(columns, "SELECT 1 AS id", "", "missing_columns", "unused");
    assertThatThrownBy(lenient::rows).hasMessageContaining("has no column added");
    assertThat(lenient.needing(0).rows()).containsExactly(Row.of(1));
    assertThatThrownBy(table(columns, "SELECT 1 AS id", "").needing(0)::rows)
        .hasMessageContaining("has no column added");
  }

  @Test
  void oneValueOfTheWrongTypeIsRefused() throws Exception {
    MemoryTable table =
        table("c VARCHAR", "SELECT CASE i WHEN 2500 THEN 1e0 END AS c FROM range(3000) r(i)", "");
    assertThatThrownBy(table::rows).hasMessageContainingAll("a.parquet", "Declare it DOUBLE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_MS", "TIMESTAMP_NS"})
  void infiniteTimesAreRefusedOrClamped(String stored) throws Exception {
    String query =
        "SELECT t::%s AS t FROM (VALUES ('-infinity'), ('infinity')) r(t)".formatted(stored);
    for (String sign : List.of("<", ">")) {
      MemoryTable table =
          table(
              "t TIMESTAMP",
              "FROM (%s) WHERE t %s 'epoch'".formatted(query, sign),
              "",
              "excess_digits",
              "round");
      assertThatThrownBy(table::rows).hasMessageContaining("infinite_times");
    }
    assertThat(table("t DATE", query, "", "infinite_times", "clamp").rows())
        .containsExactly(Row.of(LocalDate.of(1, 1, 1)), Row.of(LocalDate.of(9999, 12, 31)));
  }

  /** The Julian 0001-01-01 is our 0000-12-30, and the Julian 1500-03-01 is our 1500-03-11. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'org.apache.spark.version': '3.5.1', 'org.apache.spark.legacyDateTime': '' | true  | true
          'org.apache.spark.version': '2.4.8'                                        | true  | true
          'org.apache.spark.sql.parquet.row.metadata': '{}'                          | true  | true
          'writer.date.proleptic': 'false'                                           | true  | false
          'org.apache.spark.version': '3.0.0', 'org.apache.spark.legacyINT96': ''    | false | false
          """)
  void theWritersCalendarIsFollowed(String keys, boolean oldDates, boolean oldTimes)
      throws Exception {
    String query =
        "SELECT d, make_timestamptz(epoch_us(d) + 1) AS t FROM (VALUES (DATE '0001-01-01' - 2),"
            + " (DATE '1500-03-11'), (DATE '1582-10-15'), (DATE '2027-01-04')) r(d)";
    List<String> stored = List.of("0000-12-30", "1500-03-11", "1582-10-15", "2027-01-04");
    List<String> meant = List.of("0001-01-01", "1500-03-01", "1582-10-15", "2027-01-04");
    assertThat(table("d DATE, t TIMESTAMP", query, ", KV_METADATA {" + keys + "}").rows())
        .isEqualTo(
            IntStream.range(0, 4)
                .mapToObj(
                    i ->
                        Row.of(
                            LocalDate.parse((oldDates ? meant : stored).get(i)),
                            LocalDate.parse((oldTimes ? meant : stored).get(i))
                                .atTime(0, 0, 0, 1000)))
                .toList());
  }

  @Test
  void datesAndTimestampsOfTheOldCalendarReadAsEachOther() throws Exception {
    String query =
        "SELECT d, make_timestamptz(epoch_us(d)) AS t FROM (VALUES (DATE '1500-03-11'), (DATE"
            + " '1950-01-01')) r(d)";
    assertThat(
            table(
                    "d TIMESTAMP, t DATE",
                    query,
                    ", KV_METADATA {'org.apache.spark.version': '2.4.8'}")
                .rows())
        .isEqualTo(
            Stream.of("1500-03-01", "1950-01-01")
                .map(LocalDate::parse)
                .map(day -> Row.of(day.atStartOfDay(), day))
                .toList());
  }

  /** The old calendar has Los Angeles at -08:00 in 1800, and ours at its mean time of -07:52:58. */
  @Test
  void anOldTimestampKeepsItsClockTimeInTheWritersZone() throws Exception {
    String keys =
        ", KV_METADATA {'org.apache.spark.legacyDateTime': '', 'org.apache.spark.timeZone':"
            + " 'America/Los_Angeles'}";
    String query = "SELECT make_timestamptz(epoch_us(TIMESTAMP '1800-01-01 08:00:00')) AS t";
    assertThat(table("t TIMESTAMP", query, keys).rows())
        .containsExactly(Row.of(LocalDateTime.parse("1800-01-01T07:52:58")));
  }
}
