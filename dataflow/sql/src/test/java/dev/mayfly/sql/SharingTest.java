package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.RandomTables;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a query repeats is computed once where that is cheaper, with the same answer. */
final class SharingTest {
  private static final String FUNNEL =
      """
      WITH a AS (SELECT k, min(day) AS day FROM t WHERE b GROUP BY k),
        b AS (SELECT k, min(t.day) AS day FROM t JOIN a USING (k) WHERE t.day > a.day AND n > 0 GROUP BY k),
        c AS (SELECT k, min(t.day) AS day FROM t JOIN b USING (k) WHERE t.day > b.day AND f > 0 GROUP BY k),
        d AS (SELECT k, min(t.day) AS day FROM t JOIN c USING (k) WHERE t.day > c.day AND d > 0 GROUP BY k)
      SELECT (SELECT count(*) FROM a), (SELECT count(*) FROM b), (SELECT count(*) FROM c), (SELECT max(day) FROM d)
      """;

  /** With such slow links, only the bytes count. */
  private static final Costs BYTES_ALONE = new Costs(1, 1e-3, 1e-3, 0.02, 0.03, 0, 0);

  private static Engines engines;

  @BeforeAll
  static void load() throws Exception {
    engines = new Engines(RandomTables.of(3));
  }

  @AfterAll
  static void close() throws Exception {
    engines.close();
  }

  private static long scans(String query) throws Exception {
    JobOutput output =
        engines.assertAnswer(
            query, engines.duck.query(query), false, new Tuning(1000, 0), BYTES_ALONE, 1);
    return output.stages().stream().mapToLong(stage -> stage.split("scan t/", -1).length - 1).sum();
  }

  @Test
  void aFunnelScansOnceForEachStep() throws Exception {
    assertThat(scans(FUNNEL)).isEqualTo(4);
  }

  @Test
  void aFewColumnsOfTextFilesAreKeptAndManyAreReadAgain() throws Exception {
    String uses =
        "SELECT %1$s FROM t WHERE k = 1 UNION ALL SELECT %1$s FROM t WHERE k = 2 UNION ALL SELECT"
            + " %1$s FROM t WHERE k > 2";
    assertThat(scans(uses.formatted("k"))).isEqualTo(1);
    assertThat(scans(uses.formatted("*"))).isEqualTo(3);
  }

  @Test
  void aFilterOfOneUseStillGuardsWhatItReads() throws Exception {
    String query =
        """
        WITH w AS (SELECT n, sum(10 / n) AS a, sum(10 / (n - 1)) AS b FROM t GROUP BY n)
        SELECT a FROM w WHERE n <> 0 UNION ALL SELECT b FROM w WHERE n <> 1
        """;
    assertThat(engines.duck.query("SELECT DISTINCT n FROM t WHERE n IN (0, 1)")).hasSize(2);
    String guarded =
        "SELECT sum(10 / n) FROM t WHERE n <> 0 GROUP BY n UNION ALL SELECT sum(10 / (n - 1)) FROM"
            + " t WHERE n <> 1 GROUP BY n";
    engines.assertAnswer(
        query, engines.duck.query(guarded), false, Tuning.AUTOMATIC, BYTES_ALONE, 1);
  }

  @Test
  void aLimitStillTakesTheFirstRowsOfItsTable() throws Exception {
    assertThat(
            scans(
                "(SELECT k FROM t LIMIT 3) UNION ALL SELECT max(k) FROM t UNION ALL SELECT min(k)"
                    + " FROM t UNION ALL SELECT count(k) FROM t"))
        .isEqualTo(2);
  }

  /** Joins a small query, which has so many levels of repeats, to each day's rows 24 times. */
  private static List<String> comparesDays(int levels, String select) throws Exception {
    JobTester tester =
        new JobTester()
            .put("keys/a.csv", "id\n1\n")
            .put("logs/day=1/a.csv", "id\n1\n")
            .put("logs/day=2/a.csv", "id,amount\n1,20\n")
            .put("logs/day=3/a.csv", "id,amount\n1,50\n");
    StringBuilder query =
        new StringBuilder(
            """
            CREATE EXTERNAL TABLE keys (id BIGINT) LOCATION 'keys/';
            CREATE EXTERNAL TABLE logs (id BIGINT, amount BIGINT, day BIGINT)
              LOCATION 'logs/' OPTIONS (missing_columns 'unused');
            WITH d0 AS (SELECT id FROM keys WHERE id > 0)
            """);
    for (int at = 0; at < levels; at++) {
      query.append(", d%d AS (SELECT id FROM d%d a JOIN d%2$d b USING (id))".formatted(at + 1, at));
    }
    query.append(", w AS (SELECT logs.* FROM logs");
    for (int at = 0; at < 24; at++) {
      query.append(" LEFT JOIN d%d j%d ON j%2$d.id = logs.id".formatted(levels, at));
    }
    Plan plan = Sql.compile(query + ") " + select.formatted("FROM w p JOIN w q USING (id)"));
    return tester.run(Planner.plan(new Output(plan, "csv"), tester.catalog())).sortedLines();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLongQueryReadsOnlyTheFoldersThatSomeUseKeeps(int levels) throws Exception {
    assertThat(comparesDays(levels, "SELECT p.amount - q.amount %s WHERE p.day = 3 AND q.day = 2"))
        .containsExactly("30");
  }

  @Test
  void aLongQueryReadsAColumnOnlyForTheUseThatNeedsIt() throws Exception {
    assertThat(comparesDays(0, "SELECT p.amount %s WHERE p.day = 3 AND q.day = 1"))
        .containsExactly("50");
  }

  @Test
  void aColumnIsNotReadInFoldersThatItsUseLeavesOut() throws Exception {
    JobTester tester =
        new JobTester()
            .put("logs/day=1/a.csv", "usr,pad1,pad2,pad3\n" + "1,a,b,c\n".repeat(100))
            .put("logs/day=2/a.csv", "usr,score,pad1,pad2,pad3\n" + "2,5,a,b,c\n".repeat(1000));
    String pads =
        IntStream.range(1, 30)
            .mapToObj(at -> ", pad" + at + " VARCHAR")
            .collect(Collectors.joining());
    Plan plan =
        Sql.compile(
            """
            CREATE EXTERNAL TABLE logs (usr BIGINT, score BIGINT, day BIGINT %s)
              LOCATION 'logs/' OPTIONS (missing_columns 'unused');
            SELECT (SELECT sum(usr) FROM logs), (SELECT sum(score) FROM logs WHERE day >= 2)
            """
                .formatted(pads));
    JobOutput output =
        tester.run(Planner.plan(new Output(plan, "csv"), tester.catalog(), BYTES_ALONE));
    assertThat(output.sortedLines()).containsExactly("2100,5000");
  }
}
