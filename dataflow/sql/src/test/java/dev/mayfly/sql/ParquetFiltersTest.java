package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statistics and dictionaries, DuckDB's or our own, save work and never change an answer. */
final class ParquetFiltersTest {
  private static final String COLUMNS =
      "i BIGINT, n INTEGER, d DOUBLE, m DECIMAL(9,2), s VARCHAR, k VARCHAR, at TIMESTAMP, f"
          + " BOOLEAN, p VARCHAR";

  /** Four groups of 2,048 rows. The last has text in {@code trap} that is no number. */
  private static final String ROWS =
      """
      CREATE TABLE t AS SELECT i,
        CASE WHEN i < 2048 THEN 7 WHEN i < 6144 AND i % 5 > 0 THEN i - 4000 END::INT AS n,
        CASE WHEN i = 100 THEN 'NaN'::DOUBLE ELSE (i - 2048) / 2 END AS d,
        ((i - 3000) / 100)::DECIMAL(9,2) AS m,
        CASE WHEN i % 9 > 0 THEN ['a', 'm', 'z', 'é'][1 + i // 2048] || i % 20 END AS s,
        ['', 'x', NULL, 'a value of more than sixteen bytes'][1 + i % 4] AS k,
        TIMESTAMP '2027-01-04' + INTERVAL (i) MINUTE AS "at", i >= 6144 AS f,
        CASE WHEN i % 11 > 0 THEN {'a': CASE WHEN i % 7 > 0 THEN {'s': s, 'own': '"' || i} END,
          'n': n, 'f': f, 'list': [i % 3]} END AS p,
        CASE WHEN i < 6144 THEN '1' ELSE 'unreadable' END AS trap
      FROM range(8192) AS r(i)\
      """;

  private static final String[] CONDITIONS =
      """
      i ? 2047;i ? 2048;6144 ? i;i ? 4095.5;n ? 7;n ? i;n ? NULL;d ? 0;d ? 5000;m ? -9.53;m ? 11;\
      s ? 'm0';s ? 'z9';s ? 'é';upper(s) ? 'Z1';k ? '';k ? s;"at" ? DATE '2027-01-07';\
      CAST("at" AS DATE) ? DATE '2027-01-05';f;n IS NULL;s IS NULL;n IS NOT DISTINCT FROM 7;\
      i IN (5, 6143);i BETWEEN 2048 AND 4095;s LIKE '%1_'\
      """
          .split(";", -1);
  private static final String[] COMPARISONS = {"=", "<>", "<", "<=", ">", ">="};
  private static final JobTester TESTER = new JobTester();
  private static Connection duck;

  @TempDir static Path folder;

  @BeforeAll
  static void putFiles() throws Exception {
    Properties settings = new Properties();
    settings.putAll(Map.of("threads", "1", "async_threads", "0"));
    duck = DriverManager.getConnection("jdbc:duckdb:", settings);
    Path file = folder.resolve("theirs.parquet");
    try (Statement sql = duck.createStatement()) {
      sql.execute(ROWS);
      sql.execute("COPY t TO '%s' (ROW_GROUP_SIZE 2048)".formatted(file));
    }
    TESTER.put("theirs/", file);
    for (int group = 0; group < 4; group++) {
      String part = declare("theirs", "VARCHAR") + "SELECT * FROM t WHERE i / 2048 = " + group;
      JobOutput output = TESTER.withSlots(1).run(new Output(Sql.compile(part), "parquet"));
      Files.write(folder.resolve("ours" + group + ".parquet"), output.files().getFirst().bytes());
      TESTER.put("ours/", folder.resolve("ours" + group + ".parquet"));
    }
  }

  @AfterAll
  static void close() throws SQLException {
    duck.close();
  }

  private static String declare(String location, String trap) {
    return "CREATE EXTERNAL TABLE t (%s, trap %s) LOCATION '%s';"
        .formatted(COLUMNS.replace("at ", "\"at\" "), trap, location);
  }

  private static List<String> run(String location, String query) throws Exception {
    Output job = new Output(Sql.compile(declare(location, "INTEGER") + query), "csv");
    return TESTER.withFaults(query.hashCode()).run(job).sortedLines();
  }

  private static List<String> expected(String query) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement sql = duck.createStatement();
        ResultSet result = sql.executeQuery(query)) {
      while (result.next()) {
        lines.add(result.getString(1));
      }
    }
    return lines.stream().sorted().toList();
  }

  private static String condition(Random random, int depth) {
    return switch (depth == 0 ? 3 : random.nextInt(5)) {
      case 0 -> "NOT (" + condition(random, depth - 1) + ")";
      case 1 -> "(" + condition(random, depth - 1) + " OR " + condition(random, depth - 1) + ")";
      case 2 -> "(" + condition(random, depth - 1) + " AND " + condition(random, depth - 1) + ")";
      default ->
          CONDITIONS[random.nextInt(CONDITIONS.length)].replace(
              "?", COMPARISONS[random.nextInt(COMPARISONS.length)]);
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"theirs", "ours"})
  void randomFiltersAgreeWithDuckDb(String location) throws Exception {
    Random random = new Random(location.hashCode());
    for (int trial = 0; trial < 150; trial++) {
      String keys = List.of("s, k", "k", "lower(s)", "s, f").get(trial % 4);
      String query = "SELECT sum(i) FROM t WHERE " + condition(random, 2) + " GROUP BY " + keys;
      assertThat(run(location, query)).as(query).isEqualTo(expected(query));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "i < 6144",
        "i IN (5, 6143)",
        "NOT (i > 10 AND i >= 6000.5)",
        "n IS NOT NULL",
        "n <> 3",
        "d < 100",
        "m BETWEEN -1 AND 1",
        "s <= 'z9'",
        "NOT f",
        "CAST(\"at\" AS DATE) = DATE '2027-01-05'",
        "\"at\" < DATE '2027-01-04' + 2"
      })
  void aGroupWithNoWantedRowIsNotRead(String condition) throws Exception {
    List<String> count = expected("SELECT count(*) FROM t WHERE " + condition);
    assertThat(run("theirs", "SELECT sum(trap) FROM t WHERE " + condition)).isEqualTo(count);
    assertThat(run("ours", "SELECT sum(trap) FROM t WHERE " + condition)).isEqualTo(count);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "json_extract_string(p, '$.a.s')",
        "json_extract_string(p, '$.a.own')",
        "json_extract_string(p, '$.n'), json_extract_string(p, '$.f')",
        "json_extract_string(p, '$.a'), json_extract_string(p, '$.a.s')",
        "json_extract(p, '$.a.s'), json_extract_string(p, '$.other')",
        "json_extract_string(p, '$.list[0]'), json_extract_string(p, '$.a.s')",
        "CASE WHEN k = 'x' THEN upper(json_extract_string(p, '$.a.s')) ELSE k END",
        "CASE WHEN s LIKE 'a%' THEN CAST(replace(s, 'a', '') AS INTEGER) END",
        "CASE WHEN k = 'x' THEN CAST(replace(k, 'x', '1') AS INTEGER) END"
      })
  void storedFieldsAndEntriesGiveWhatTheirTextWould(String keys) throws Exception {
    String query = "SELECT sum(i) FROM t WHERE i % 10 <> 3 GROUP BY " + keys;
    assertThat(run("theirs", query)).isEqualTo(expected(query.replace("(p,", "(to_json(p),")));
  }

  @Test
  void aGroupWithOneWantedRowIsRead() {
    assertThatThrownBy(() -> run("ours", "SELECT sum(trap) FROM t WHERE i <= 6144"))
        .hasMessageContaining("unreadable");
  }

  @Test
  void duckDbSeesOurStatisticsAndDictionaries() throws SQLException {
    assertThat(
            expected(
                """
                SELECT concat_ws(' ', path_in_schema, stats_min_value, stats_max_value,
                  stats_null_count, encodings LIKE '%%DICTIONARY%%')
                FROM parquet_metadata('%s') WHERE path_in_schema IN ('i', 'd', 'm', 's')\
                """
                    .formatted(folder.resolve("ours0.parquet"))))
        .containsExactly(
            "d 0 false", "i 0 2047 0 false", "m -30.00 -9.53 0 false", "s a0 a9 228 true");
  }
}
