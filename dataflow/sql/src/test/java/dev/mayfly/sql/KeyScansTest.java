package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.Answers;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plans that read the keys of a Parquet table ahead of its rows, against DuckDB and under seeded
 * faults. {@code -Dmayfly.keyQueries=N} runs more of them.
 */
final class KeyScansTest {
  private static final int QUERIES = Integer.getInteger("mayfly.keyQueries", 6);
  private static final int FILES = 3;
  private static final int MORE_COLUMNS = 40;
  private static final String MORE = more("c%d");

  /** One row in 25 repeats the keys of another, in any file, and a few keys are null or zero. */
  private static final String ROWS =
      """
      CREATE TABLE t AS SELECT i, e AS k, 'key ' || e AS s,
        CASE WHEN e = 0 AND i %% 2 = 0 THEN -0.0::DOUBLE ELSE e / 4::DOUBLE END AS f,
        CASE WHEN e IS NOT NULL THEN [e, 1] END AS l, (hash(i, 1) %% 50)::BIGINT AS n,
        CASE WHEN i %% 9 > 0 THEN repeat('é', CASE WHEN i %% 300 = 7 THEN 3000 ELSE i %% 9 END) END AS w,
        CASE WHEN i %% 11 > 0 THEN {'a': i, 'b': 'x' || i %% 7} END AS r, %s,
        list_aggr([md5(i || ' ' || j) FOR j IN range(20)], 'string_agg') AS unread
      FROM (SELECT i, CASE WHEN i %% 1000 = 1 THEN NULL WHEN i %% 1000 < 4 THEN 0
        WHEN i %% 25 = 0 THEN hash(i) %% 6000 ELSE i END::BIGINT AS e FROM range(6000) AS r(i))
      """
          .formatted(more("(i + %1$d) %% 3 AS c%1$d"));

  private static final String TABLES =
      """
      CREATE EXTERNAL TABLE t (i BIGINT, k BIGINT, s VARCHAR, f DOUBLE, l ARRAY(BIGINT), n BIGINT,
        w VARCHAR, r ROW(a BIGINT, b VARCHAR), %s) LOCATION 't';
      CREATE EXTERNAL TABLE u (k BIGINT, s VARCHAR, m BIGINT) LOCATION 'u';
      """
          .formatted(more("c%d BIGINT"));

  private static final JobTester TESTER = new JobTester().withSlots(6);
  private static DuckDb duck;

  @TempDir static Path folder;

  private int resumes;
  private int splits;

  private static String more(String pattern) {
    return IntStream.range(0, MORE_COLUMNS)
        .mapToObj(pattern::formatted)
        .collect(Collectors.joining(", "));
  }

  @BeforeAll
  static void putFiles() throws Exception {
    duck = new DuckDb(List.of());
    duck.execute(ROWS);
    duck.execute(
        "CREATE TABLE u AS SELECT nullif(i * 40, 80) AS k, 'key ' || i * 3 AS s, i % 5 AS m FROM"
            + " range(-20, 200) AS r(i)");
    Path file = folder.resolve("a.parquet");
    for (int part = 0; part < FILES; part++) {
      duck.execute("COPY (FROM t WHERE i // 2000 = %d) TO '%s'".formatted(part, file));
      TESTER.put("t/" + part + "/", file);
    }
    duck.execute("COPY u TO '%s'".formatted(file));
    TESTER.put("u/", file);
  }

  @AfterAll
  static void close() throws SQLException {
    duck.close();
  }

  @Test
  void onlyTheRowsWhoseKeysRepeatAreExchanged() throws Exception {
    List<String> keys = List.of("k", "s", "f", "l", "k, s");
    List<String> calls =
        List.of("row_number() OVER (%s, i)", "rank() OVER (%s)", "dense_rank() OVER (%s)");
    for (int seed = 0; seed < QUERIES; seed++) {
      Random random = new Random(seed);
      String window =
          "PARTITION BY "
              + keys.get(seed % keys.size())
              + " ORDER BY "
              + any(random, "n", "w DESC NULLS LAST");
      String query =
          "SELECT i, x, w, r.b, l[1], %s FROM (SELECT *, %s AS x FROM t %s) %s"
              .formatted(
                  MORE,
                  calls.get(random.nextInt(calls.size())).formatted(window),
                  any(random, "", "WHERE k % 7 > 0 OR k IS NULL"),
                  any(random, "", "WHERE x = 1", "WHERE x > 1"));
      List<String> stages = check(query, false, seed).stages();
      if (!window.contains("k, s") && !window.contains("BY l")) {
        assertThat(stages).as(query).anyMatch(stage -> stage.contains("keep lone keys"));
      }
    }
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n", "CASE WHEN i % 5 > 0 THEN i END"})
  void keysThatOftenRepeatGoThroughTheWindow(String key) throws Exception {
    String query =
        "SELECT i, row_number() OVER (PARTITION BY %s ORDER BY i), %s FROM t".formatted(key, MORE);
    assertThat(check(query, false, 1).stages())
        .anyMatch(stage -> stage.endsWith(", keys"))
        .noneMatch(stage -> stage.contains("keep lone keys"));
  }

  @Test
  void rowsAreDealtIntoRangesAsTheyAreRead() throws Exception {
    for (int seed = 0; seed < QUERIES; seed++) {
      Random random = new Random(seed);
      String query =
          "SELECT i, k, s, f, n, w, r.b, l[1] FROM t %s ORDER BY %s %s NULLS %s, i"
              .formatted(
                  any(random, "", "WHERE k % 7 > 0 OR k IS NULL"),
                  List.of("k", "s", "f", "n", "w").get(seed % 5),
                  any(random, "ASC", "DESC"),
                  any(random, "FIRST", "LAST"));
      JobOutput output = check(query, true, seed);
      assertThat(output.stages())
          .as(query)
          .anyMatch(stage -> stage.endsWith("t, deal into ranges"));
      assertThat(output.files()).allMatch(file -> file.rows() < output.rows() / 2);
    }
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  @Test
  void aHotKeyOfASortIsStillShared() throws Exception {
    JobOutput output = run(Sql.compile(TABLES + "SELECT i, w, s FROM t ORDER BY c0 = 0"), 1);
    assertThat(output.stages()).anyMatch(stage -> stage.contains("sample keys"));
    assertThat(output.files()).allMatch(file -> file.rows() < output.rows() / 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "u LEFT JOIN t ON u.k = t.k",
        "t RIGHT JOIN u ON u.s = t.s AND t.n > 3",
        "u LEFT JOIN t ON u.k IS NOT DISTINCT FROM t.k",
        "u FULL JOIN t ON u.k = t.k",
        "(SELECT k, max(m) AS m FROM u GROUP BY k) u LEFT JOIN t ON u.k + 1 = t.k"
      })
  void aFarLargerRightSideStreamsPastTheLeft(String join) throws Exception {
    String query = "SELECT u.k, m, t.i, t.w, t.r.b, " + MORE + " FROM " + join;
    assertThat(check(query, false, join.length()).stages())
        .anyMatch(stage -> stage.matches(".*scan t, [a-z ]*join.*"));
  }

  private static String any(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private JobOutput run(Plan plan, int seed) throws Exception {
    Output job = new Output(plan, "csv", Map.of("header", "false"), new Tuning(600_000, 0));
    JobTester tester = seed % 2 == 0 ? TESTER : TESTER.withHeap(4 << 20);
    JobOutput output =
        tester.withFaults(seed).run(Planner.plan(job, TESTER.catalog(), Costs.AS_IF_LARGE));
    resumes += output.faults().resumes();
    splits += output.faults().splits();
    return output;
  }

  private JobOutput check(String query, boolean ordered, int seed) throws Exception {
    Plan plan = Sql.compile(TABLES + query);
    JobOutput output = run(plan, seed);
    String csv =
        output.files().stream().map(JobOutput.DataFile::text).collect(Collectors.joining());
    Answers.assertSame(query, plan.schema(), csv, duck.query(query), ordered);
    return output;
  }
}
