package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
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
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A Parquet scan decodes only the rows that its filter and its top-N keep, and gives DuckDB's
 * answers. {@code -Dseed} tries other queries.
 */
final class SurvivingRowsTest {
  private static final long SEED = Long.getLong("seed", 1);

  /** No statistics tell where {@code trap} is no number, so a scan that decodes it all fails. */
  private static final String ROWS =
      """
      CREATE TABLE t AS SELECT i, (i // 9000)::INT AS part, (hash(i) % 1000)::INT AS h,
        CASE WHEN hash(i, 1) % 3 > 0 THEN (i // 3000 * 7 + i % 3 * 20) % 50 END::INT AS n,
        CASE WHEN i // 700 % 3 > 0 THEN hash(i, 2)::DECIMAL(30,2) END AS wide,
        CASE WHEN i % 9 > 0 THEN repeat('é', i % 70) || hash(i, 3) % 9999 END AS s,
        CASE WHEN i % 4999 = 4000 THEN 'rare' WHEN i % 5003 <> 4500 THEN ['', 'a', 'z'][1 + i % 3] END AS k,
        CASE WHEN i % 2500 = 7 THEN repeat('long', 2000) ELSE 'short' END AS note,
        i % 7 = 0 AS f,
        CASE WHEN i % 11 > 0 THEN {'a': n, 'b': s} END AS r,
        CASE WHEN i % 13 > 0 THEN range(i, i + i % 4) END AS l,
        CASE WHEN h = 500 THEN 'unreadable' ELSE h::VARCHAR END AS trap
      FROM range(27000) AS r(i)\
      """;

  private static final String TABLE =
      """
      CREATE EXTERNAL TABLE t (i BIGINT, part INTEGER, h INTEGER, n INTEGER, wide DECIMAL(30,2),
        s VARCHAR, k VARCHAR, note VARCHAR, f BOOLEAN, r ROW(a INTEGER, b VARCHAR), l ARRAY(BIGINT),
        trap INTEGER) LOCATION 't';
      """;

  private static final List<String> WRITINGS =
      List.of(
          "ROW_GROUP_SIZE 6144",
          "PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 0",
          "DICTIONARY_SIZE_LIMIT 9000");

  private static final String[] CONDITIONS =
      """
      h < #;h > #;h = #;i % 1000 = #;n = # % 50;n IS NULL;n <> 7;k = 'rare';k IS NULL;k <> 'a';\
      k LIKE 'r%';s LIKE '%#%';s > '#';wide IS NOT NULL;f;NOT f;r.a > # % 50;r.b LIKE '%1';(len(l) > 1 AND l[2] % 3 = 0);\
      (part = 1 OR h < #);(n > h OR k = 'z');length(note) > 5;note = 'short';i > # * 27;\
      (h <> 7 AND 1000 % (h - 7) = 0)\
      """
          .split(";", -1);
  private static final String[] VALUES =
      "part;n;wide;s;k;length(note);f;r.a;r.b;len(l);CASE WHEN len(l) = 3 THEN l[3] END"
          .split(";", -1);
  private static final String[] KEYS = "h;n;wide;s;k;part;f".split(";", -1);
  private static final String[] DIRECTIONS = {
    " NULLS FIRST", " NULLS LAST", " DESC NULLS FIRST", " DESC NULLS LAST"
  };
  private static final JobTester TESTER = new JobTester().withSlots(2);
  private static Connection duck;

  @TempDir static Path folder;

  @BeforeAll
  static void putFiles() throws Exception {
    Properties settings = new Properties();
    settings.putAll(Map.of("threads", "1", "async_threads", "0"));
    duck = DriverManager.getConnection("jdbc:duckdb:", settings);
    Path file = folder.resolve("a.parquet");
    try (Statement sql = duck.createStatement()) {
      sql.execute(ROWS);
      for (int part = 0; part < WRITINGS.size(); part++) {
        sql.execute(
            "COPY (SELECT * EXCLUDE part FROM t WHERE part = %d) TO '%s' (%s)"
                .formatted(part, file, WRITINGS.get(part)));
        TESTER.put("t/part=" + part + "/", file);
      }
    }
    TESTER.put("mixed/", file).put("mixed/b.jsonl", "{\"h\": 1}\n{\"h\": \"x\"}\n");
  }

  @AfterAll
  static void close() throws SQLException {
    duck.close();
  }

  private static JobOutput run(String query) throws IOException {
    // A top-N of one task can't be split.
    Tuning several = new Tuning(200_000, 0);
    return TESTER
        .withFaults(query.hashCode())
        .run(new Output(Sql.compile(TABLE + query), "csv", Map.of(), several));
  }

  private static JobOutput check(String query) throws Exception {
    List<String> expected = new ArrayList<>();
    try (Statement sql = duck.createStatement();
        ResultSet result = sql.executeQuery(query)) {
      while (result.next()) {
        expected.add(result.getString(1));
      }
    }
    JobOutput output = run(query);
    assertThat(output.sortedLines())
        .as("seed %d: %s", SEED, query)
        .isEqualTo(expected.stream().sorted().toList());
    return output;
  }

  private static String some(String[] choices, int count, String between, Random random) {
    return random
        .ints(0, choices.length)
        .distinct()
        .limit(count)
        .mapToObj(index -> choices[index].replace("#", Integer.toString(random.nextInt(1000))))
        .collect(Collectors.joining(between));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void randomQueriesAgreeWithDuckDb(boolean top) throws Exception {
    Random random = new Random(2 * SEED + (top ? 1 : 0));
    int resumes = 0;
    int splits = 0;
    for (int trial = 0; trial < 50; trial++) {
      String condition = some(CONDITIONS, 1 + random.nextInt(top ? 2 : 3), " AND ", random);
      String rows =
          "SELECT * FROM t WHERE "
              + (trial % 2 == 0 ? condition + " AND h <> 500" : "h <> 500 AND " + condition);
      if (top) {
        rows +=
            " ORDER BY %s%s, i LIMIT %d"
                .formatted(
                    some(KEYS, 1, "", random),
                    some(DIRECTIONS, 1, "", random),
                    1 << random.nextInt(12));
      }
      JobOutput output =
          check(
              "SELECT concat_ws('|', i, trap, %s) FROM (%s) AS t"
                  .formatted(some(VALUES, 4, ", ", random), rows));
      resumes += output.faults().resumes();
      splits += output.faults().splits();
    }
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASE WHEN len(l) > 0 THEN l[1] END", "r.a"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aNestedColumnKeepsItsPlaceWhenALaterTextShortensTheBatch(String nested) throws Exception {
    String late =
        "CREATE EXTERNAL TABLE late (i BIGINT, r ROW(a INTEGER, b VARCHAR), l ARRAY(BIGINT), note"
            + " VARCHAR) LOCATION 't';";
    String query = "SELECT concat_ws('|', i, " + nested + ", length(note)) FROM %s WHERE i < 2000";
    Output job = new Output(Sql.compile(late + query.formatted("late")), "csv");
    assertThat(TESTER.withSlots(1).run(job).sortedLines())
        .isEqualTo(check(query.formatted("t")).sortedLines());
  }

  @Test
  void aTopNDecodesNoRowPastItsBound() throws IOException {
    String query = "SELECT i, trap FROM t WHERE h <> 500 OR i > 8000 ORDER BY i LIMIT 3";
    Output job = new Output(Sql.compile(TABLE + query), "csv");
    assertThat(TESTER.withSlots(1).run(job).sortedLines())
        .map(line -> line.charAt(0))
        .containsExactly('0', '1', '2');
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"k = 'rare'", "k IS NULL", "k = 'b'", "n = 8", "n = 27", "coalesce(k, 'b') = 'b'"})
  void aDictionaryRulesOutOnlyWhatItLacks(String condition) throws Exception {
    String query = "SELECT i FROM t WHERE " + condition;
    // One task with no faults has the most rows left in each page.
    assertThat(TESTER.withSlots(1).run(new Output(Sql.compile(TABLE + query), "csv")).sortedLines())
        .isEqualTo(check(query).sortedLines());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT s FROM t WHERE f AND 1 % (i - 9702) = 5 AND k LIKE 'b%'",
        "SELECT 1 % (i - 9702) FROM t WHERE f AND h >= 0",
        "SELECT 1 % (i - 9702) FROM t WHERE f AND (part = 1 OR h < 5)"
      })
  void aFailureNamesItsRow(String query) {
    assertThatThrownBy(() -> run(query)).hasMessageContaining("part=1/a.parquet row 703");
  }

  @Test
  void aSurvivorsBadValueNamesItsRow() throws Exception {
    for (int part = 0; part < WRITINGS.size(); part++) {
      int row =
          Integer.parseInt(
              check("SELECT max(i) FROM t WHERE h = 500 AND part = " + part)
                  .sortedLines()
                  .getFirst());
      assertThatThrownBy(() -> run("SELECT trap FROM t WHERE h < 99 OR i = " + row))
          .hasMessageContainingAll("a.parquet row " + (row % 9000 + 1) + ":", "unreadable");
    }
  }

  @Test
  void droppedRowsCountTowardsTheShareOfBadRecords() throws IOException {
    String table =
        "CREATE EXTERNAL TABLE m (h INTEGER) LOCATION 'mixed' OPTIONS (max_bad_records '%s');";
    String query = "SELECT DISTINCT h FROM m WHERE h = 1";
    assertThat(run(table.formatted("1%") + query).sortedLines()).containsExactly("1");
    assertThatThrownBy(() -> run(table.formatted("0.001%") + query))
        .hasMessageContaining("max_bad_records");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'\\xFF'::BLOB", "'2027-01-04 00:00:00.000000001'::TIMESTAMP_NS"})
  void whetherARowIsNullNeedsNoValueOfItsFields(String value) throws Exception {
    Path file = folder.resolve("rows.parquet");
    try (Statement sql = duck.createStatement()) {
      sql.execute(
          "COPY (SELECT i, CASE WHEN i <> 7 THEN {'a': %s, 'b': i} END AS r, [r] AS l FROM range(99) AS t(i)) TO '%s'"
              .formatted(value, file));
    }
    String query =
        "CREATE EXTERNAL TABLE t (i BIGINT, r ROW(b BIGINT), l ARRAY(ROW(b BIGINT))) LOCATION 't';"
            + " SELECT i FROM t WHERE r IS NULL OR l[1] IS NULL";
    assertThat(
            new JobTester()
                .put("t/", file)
                .run(new Output(Sql.compile(query), "csv"))
                .sortedLines())
        .containsExactly("7");
  }
}
