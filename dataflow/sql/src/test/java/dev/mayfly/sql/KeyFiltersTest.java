package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.Answers;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Joins whose keys filter other scans and stages, against DuckDB and under seeded faults. {@code
 * -Dseed} and {@code -Dqueries} try others.
 */
final class KeyFiltersTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int QUERIES = Integer.getInteger("queries", 60);
  private static final Tuning TUNING = new Tuning(1_500_000, 0);

  /** Everything is measured, but a broadcast is as cheap as usual. */
  private static final Costs MEASURING = new Costs(1e-8, 1e-7, 4e-7, 2e-4, 0.03, 0.4, 0);

  /** Each has k, which few rows share, j, which many do, s, which follows k, and n. */
  private static final Map<String, String> KEYS_OF_TABLES =
      Map.of(
          "sorted",
          "SELECT i, i // 3 - 50 AS k FROM range(12000) r(i)",
          "mixed",
          "SELECT i, nullif((hash(i) % 4000)::BIGINT, i % 4000 // 20 * 20 + 1) * nullif(sign(i"
              + " % 17), 0) AS k FROM range(8000) r(i)",
          "sparse",
          "SELECT i, CASE WHEN i % 4 = 0 THEN (i - 750) * 12000000000000000 ELSE i * 3 END AS k"
              + " FROM range(1500) r(i)",
          "few",
          "SELECT i, nullif(i * i, 9) AS k FROM range(40) r(i)");

  private static final List<String> TABLES =
      List.of("sorted", "sorted", "mixed", "mixed", "sparse", "few");
  private static final List<String> FILTERS =
      List.of(
          "TRUE",
          "TRUE",
          "TRUE",
          "n < 4",
          "n = 7",
          "n >= 20 AND n < 31",
          "k BETWEEN 700 AND 800",
          "j = 1 AND n > 80",
          "s LIKE '%77%'",
          "n < 3 OR k IS NULL");
  private static final List<String> KEYS =
      List.of(
          "a.k = b.k",
          "a.k = b.k",
          "a.k = b.k",
          "a.s = b.s",
          "a.k = b.k AND a.j = b.j",
          "a.k = b.k AND a.n <> b.n",
          "a.k + 1 = b.k",
          "a.k IS NOT DISTINCT FROM b.k AND a.n = b.n",
          "a.n = b.k");
  private static final List<String> JOINS =
      List.of(
          "SELECT a.k, b.j, a.s, b.n FROM (%s) a JOIN (%s) b ON %s",
          "SELECT b.k, a.j, b.s, a.n FROM (%s) a JOIN (%s) b ON %s",
          "SELECT a.k, b.j, b.s, coalesce(b.n, a.n) AS n FROM (%s) a LEFT JOIN (%s) b ON %s",
          "SELECT b.k, a.j, a.s, a.n FROM (%s) a LEFT JOIN (%s) b ON %s",
          "SELECT * FROM (%s) a WHERE EXISTS (SELECT 1 FROM (%s) b WHERE %s)",
          "SELECT * FROM (%s) a WHERE NOT EXISTS (SELECT 1 FROM (%s) b WHERE %s)",
          "SELECT a.k, c.j, c.s, b.n FROM (%s) a, sparse c, (%s) b WHERE %s AND c.k = b.k");
  private static final List<String> STEPS =
      List.of(
          "SELECT k, min(j) AS j, max(s) AS s, count(*) AS n FROM (%s) t GROUP BY k",
          "SELECT max(k) AS k, j, s, count(*) AS n FROM (%s) t GROUP BY s, j",
          "SELECT max(k) AS k, j, min(s) AS s, n FROM (%s) t GROUP BY n, j",
          "SELECT k, j, s, count(*) OVER (PARTITION BY k) AS n FROM (%s) t",
          "SELECT k, j, s, count(*) OVER (PARTITION BY n) AS n FROM (%s) t",
          "SELECT k, j, s, n FROM (%s) t UNION ALL SELECT k, j, s, n FROM mixed",
          "SELECT * FROM (%s) t ORDER BY n NULLS LAST, k NULLS LAST, j NULLS LAST, s NULLS LAST"
              + " LIMIT 900");

  private static final JobTester TESTER = new JobTester().withSlots(3);
  private static final StringBuilder DECLARED = new StringBuilder();
  private static DuckDb duck;
  @TempDir static Path folder;

  private final Random random = new Random(SEED);

  @BeforeAll
  static void putFiles() throws Exception {
    duck = new DuckDb(List.of());
    for (var table : KEYS_OF_TABLES.entrySet()) {
      String name = table.getKey();
      duck.execute(
          "CREATE TABLE %s AS SELECT k, i %% 2 AS j, 'k' || k AS s, (hash(i, 1) %% 100)::BIGINT AS n FROM (%s)"
              .formatted(name, table.getValue()));
      for (int j = 0; j < 2; j++) {
        // A column that nothing reads makes the files long enough to be split.
        put(
            name + "/j=" + j + "/",
            "SELECT k, s, n, sha256(rowid::TEXT) || md5(rowid::TEXT) AS unread FROM "
                + name
                + " WHERE j = "
                + j);
      }
      declare(name);
    }
  }

  private static void declare(String name) {
    DECLARED.append(
        "CREATE EXTERNAL TABLE %s (k BIGINT, j BIGINT, s VARCHAR, n BIGINT) LOCATION '%s';"
            .formatted(name, name));
  }

  private static void put(String prefix, String query) throws Exception {
    Path file = folder.resolve("a.parquet");
    duck.execute("COPY (%s) TO '%s' (ROW_GROUP_SIZE 2048)".formatted(query, file));
    TESTER.put(prefix, file);
  }

  @AfterAll
  static void close() throws SQLException {
    duck.close();
  }

  @Test
  void randomQueriesAgreeWithDuckDb() throws Exception {
    int filtered = 0;
    int resumes = 0;
    int splits = 0;
    for (int trial = 0; trial < QUERIES; trial++) {
      JobTester tester = trial % 5 == 0 ? TESTER.withHeap(900 << 10) : TESTER;
      JobOutput output =
          check(tester, join(1 + trial % 3), trial % 2 == 0 ? MEASURING : Costs.AS_IF_LARGE);
      if (has(output, ".*keep keys.*")) {
        filtered++;
        resumes += output.faults().resumes();
        splits += output.faults().splits();
      }
    }

    assertThat(filtered).isGreaterThan(QUERIES / 4);
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  private String join(int depth) {
    return any(JOINS).formatted(relation(depth - 1), relation(depth - 1), any(KEYS));
  }

  private String relation(int depth) {
    String rows =
        depth > 0 && random.nextInt(3) > 0
            ? join(depth)
            : "SELECT k, j, s, n FROM " + any(TABLES) + " WHERE " + any(FILTERS);
    while (random.nextInt(4) == 0) {
      rows = any(STEPS).formatted(shuffled(rows));
    }
    return shuffled(rows);
  }

  /** A filter must follow its column from place to place. */
  private String shuffled(String rows) {
    List<String> columns = Arrays.asList("k", "j", "s", "n");
    Collections.shuffle(columns, random);
    return "SELECT %s FROM (%s) t".formatted(String.join(", ", columns), rows);
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM mixed a WHERE n = 7 AND NOT EXISTS (SELECT 1 FROM sorted b WHERE a.k = b.k"
            + " AND b.n < 30)",
        "SELECT k FROM mixed a WHERE n < 3 AND n < (SELECT min(n) FROM sorted b WHERE a.k = b.k)",
        "SELECT k, 6 / (c - 1) / (c - 2) FROM (SELECT k, count(*) AS c FROM sorted GROUP BY k) a"
            + " JOIN few USING (k)"
      })
  void aLargeSideIsFilteredWhereItIsScanned(String query) throws Exception {
    assertThat(check(TESTER, query, MEASURING).stages())
        .anyMatch(stage -> stage.matches(".*scan sorted.*keep keys.*"));
  }

  @Test
  void aFilteredLargeTableBecomesTheRightSide() throws Exception {
    String query = "SELECT a.n, b.s FROM sorted a JOIN mixed b ON a.k = b.k WHERE a.n = 7";
    assertThat(check(TESTER, query, MEASURING).stages())
        .anyMatch(stage -> stage.matches(".*scan mixed.*broadcast join.*"));
  }

  @Test
  void rowsAndFoldersWithNoMatchAreNotDecoded() throws Exception {
    put(
        "traps/j=0/",
        "SELECT i AS k, '' AS s, CASE WHEN i = 5 THEN 'unreadable' ELSE '1' END AS n FROM range(99)"
            + " r(i)");
    TESTER.put("traps/j=7/a.parquet", "This is no Parquet.");
    declare("traps");
    String query =
        "SELECT sum(a.n) FROM traps a WHERE EXISTS (SELECT 1 FROM (VALUES (4, 0), (6, 0), (%s))"
            + " b(k, j) WHERE a.k = b.k AND a.j = b.j)";
    assertThat(run(TESTER, query.formatted("8, 9"), MEASURING).lines()).containsExactly("2");
    assertThatThrownBy(() -> run(TESTER, query.formatted("5, 0"), MEASURING))
        .hasMessageContaining("unreadable");
    assertThatThrownBy(() -> run(TESTER, query.formatted("4, 7"), MEASURING))
        .hasMessageContaining("j=7");
  }

  @Test
  void aRowGroupWithNoWantedKeyIsNotRead() throws Exception {
    put("damaged/", "FROM sorted WHERE k < 100");
    put("damaged/late-", "FROM sorted WHERE k > 2000");
    byte[] file = Files.readAllBytes(folder.resolve("a.parquet"));
    Arrays.fill(file, 4, 40, (byte) -1);
    TESTER.put("damaged/b.parquet", file);
    declare("damaged");
    String query = "SELECT count(*) FROM damaged JOIN (VALUES (7), (%d)) b(k) USING (k)";
    assertThat(run(TESTER, query.formatted(9000), MEASURING).lines()).containsExactly("3");
    assertThatThrownBy(() -> run(TESTER, query.formatted(2001), MEASURING))
        .hasMessageContaining("b.parquet");
  }

  @Test
  void aSideThatOutgrowsItsBroadcastIsDivided() throws Exception {
    String query = "SELECT a.n, b.s FROM mixed a LEFT JOIN sorted b ON a.k = b.k";
    assertThat(has(check(TESTER, query, MEASURING), ".*partition.*")).isFalse();
    assertThat(has(check(TESTER.withHeap(900 << 10), query, MEASURING), ".*repartition.*"))
        .isTrue();
  }

  private static boolean has(JobOutput output, String pattern) {
    return output.stages().stream().anyMatch(stage -> stage.matches(pattern));
  }

  private static JobOutput run(JobTester tester, String query, Costs costs) throws IOException {
    Output job =
        new Output(Sql.compile(DECLARED + query), "csv", Map.of("header", "false"), TUNING);
    return tester.run(Planner.plan(job, tester.catalog(), costs));
  }

  private static JobOutput check(JobTester tester, String query, Costs costs) throws Exception {
    JobOutput output = run(tester.withFaults(query.hashCode()), query, costs);
    String csv =
        output.files().stream().map(JobOutput.DataFile::text).collect(Collectors.joining());
    Answers.assertSame(
        "seed " + SEED + ": " + query,
        Sql.compile(DECLARED + query).schema(),
        csv,
        duck.query(query),
        false);
    return output;
  }
}
