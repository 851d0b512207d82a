package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Measure;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.dataflow.Term;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testports.KnownBug;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Queries that take seconds, but would take hours if a step were planned once for each path to it,
 * or if rows were compared in pairs.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LargePlansTest {
  private static final int MANY_ROWS = 300_000;

  private Engines engines;

  @AfterEach
  void close() throws Exception {
    engines.close();
  }

  private void load(String columns, int rows, IntFunction<String> line) throws Exception {
    engines = new Engines(List.of(new TestTable("t", columns, repeat(rows, "\n", line) + "\n")));
  }

  private void loadFew() throws Exception {
    load("k BIGINT, v BIGINT", 100, row -> row % 37 + "," + row);
  }

  private static String repeat(int times, String separator, IntFunction<String> part) {
    return IntStream.range(0, times).mapToObj(part).collect(Collectors.joining(separator));
  }

  /** Each step reads {@code previous}. */
  private static String chain(int steps, String step) {
    return "WITH s0 AS (SELECT k, v FROM t), "
        + repeat(
            steps, ", ", at -> "s" + (at + 1) + " AS (" + step.replace("previous", "s" + at) + ")");
  }

  private List<String> run(String query) throws Exception {
    return engines.tester.run(Dataflow.of(engines.compile(query)).write("csv")).sortedLines();
  }

  @Test
  void aChainOfFullJoins() throws Exception {
    loadFew();
    String month = "(SELECT k, sum(v) AS v%1$d FROM t WHERE v %% 20 = %1$d GROUP BY k) m%1$d";
    String query =
        "SELECT * FROM "
            + month.formatted(19)
            + repeat(19, "", at -> " FULL JOIN " + month.formatted(at) + " USING (k)");
    String pivot =
        "SELECT k, sum(v) FILTER (v % 20 = 19), "
            + repeat(19, ", ", at -> "sum(v) FILTER (v % 20 = " + at + ")")
            + " FROM t GROUP BY k";
    engines.assertAnswer(query, engines.duck.query(pivot), false, Tuning.AUTOMATIC, 1);
  }

  @Test
  void aGuardedChainOfFullJoins() throws Exception {
    loadFew();
    String keys = "(SELECT v + %1$d AS k FROM t) m%1$d";
    String joins =
        keys.formatted(16)
            + repeat(16, "", at -> " FULL JOIN " + keys.formatted(at) + " USING (k)");
    assertThat(run("SELECT if(v > 0, (SELECT max(k) FROM " + joins + "), 0) FROM t WHERE v < 2"))
        .containsExactly("0", "115");
  }

  @Test
  void aChainOfQueriesThatEachReadTheLastTwice() throws Exception {
    loadFew();
    String steps = chain(30, "SELECT * FROM previous WHERE v > (SELECT min(v) FROM previous)");
    assertThat(run(steps + " SELECT count(*), min(v) FROM s30")).containsExactly("70,30");
  }

  @Test
  void aFilterAGroupingAndALimitAboveAChainOfChoices() throws Exception {
    loadFew();
    String steps = chain(30, "SELECT k, CASE WHEN v > 10 THEN v - 1 ELSE v END AS v FROM previous");
    assertThat(run(steps + " SELECT v FROM s30 WHERE v > 67")).containsExactly("68", "69");
    assertThat(run(steps + " SELECT max(v) FROM s30")).containsExactly("69");
    assertThat(run(steps + " SELECT v FROM s30 LIMIT 2")).containsExactly("0", "1");
    assertThat(run(steps + " SELECT v FROM s30 ORDER BY v DESC LIMIT 1")).containsExactly("69");
  }

  @Test
  void nestedChoices() throws Exception {
    loadFew();
    String nulls = "nullif(".repeat(40) + "v" + repeat(40, "", at -> ", " + at + ")");
    String defaults = "coalesce(1 + ".repeat(40) + "nullif(v, 99)" + ", 0)".repeat(40);
    assertThat(run("SELECT count(" + nulls + "), max(" + defaults + ") FROM t"))
        .containsExactly("60,138");
  }

  @Test
  void hundredsOfDefaultsOrTexts() throws Exception {
    loadFew();
    String defaults = repeat(2000, ", ", at -> "if(v <= " + at + ", " + at + ", NULL)");
    assertThat(run("SELECT sum(coalesce(" + defaults + ", 1 / (v - v))) FROM t"))
        .containsExactly("4950");
    for (String joined :
        List.of(
            "concat(" + repeat(400, ", ", at -> "v + " + at) + ")",
            repeat(400, " || ", at -> "(v + " + at + ")"))) {
      assertThat(run("SELECT " + joined + " FROM t WHERE v = 0"))
          .containsExactly(repeat(400, "", String::valueOf));
    }
  }

  @Test
  void aLongChainOfAlternatives() throws Exception {
    loadFew();
    String pairs = repeat(3000, " OR ", at -> "(k = " + at + " AND v = " + at + ")");
    assertThat(run("SELECT count(*) FROM t WHERE " + pairs)).containsExactly("37");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT count(*) FROM t WHERE %s | v <> %d",
        "SELECT count(*) FROM t WHERE %s | v + 1 <> %d + 1",
        "SELECT count(*) FROM (SELECT v FROM t WHERE %s LIMIT 50) | v <> %d",
        "SELECT count(*) FROM t a JOIN t b USING (v) WHERE %s | a.k - b.k + v <> %d",
        "SELECT count(*) FROM (SELECT v FROM t GROUP BY v HAVING %s) | max(v) <> %d",
        "WITH w AS (SELECT v FROM t WHERE %s) SELECT count(*) FROM w JOIN w b USING (v) | v <> %d"
      })
  void aLongChainOfConditions(String query, String term) throws Exception {
    loadFew();
    assertThat(run(query.formatted(repeat(3000, " AND ", at -> term.formatted(at + 7)))))
        .containsExactly("7");
  }

  @Test
  void aLateConditionSeesNoRowForWhichAnEarlierOneWasNull() throws Exception {
    loadFew();
    String many = repeat(100, " AND ", at -> "k <> " + (at + 50));
    assertThat(run("SELECT count(*) FROM t WHERE " + many + " AND nullif(v, 0) > 0 AND 9 / v > 0"))
        .containsExactly("9");
  }

  @Test
  void aPlanThatIsTooDeepIsRefusedUnlessItCanBeWrittenAnotherWay() throws Exception {
    loadFew();
    Plan plan = engines.compile("SELECT k, v FROM t");
    for (int step = 0; step < 100_000; step++) {
      plan = new Plan.Project(plan, Plans.identity(plan.schema().types()), List.of("k", "v"));
    }
    Output job = new Output(plan, "csv");
    assertThatThrownBy(() -> engines.tester.run(job)).hasMessageContaining("too many steps");

    Stream<Output> ways = Stream.of(job, new Output(engines.compile("SELECT k, v FROM t"), "csv"));
    TaskGraph graph = Planner.planFirstThatFits(ways, engines.tester.catalog(), Costs.CLOUD);
    assertThat(engines.tester.run(graph).sortedLines()).hasSize(100);
  }

  @Test
  void rowsAreNotComparedInPairs() throws Exception {
    load("k BIGINT, v BIGINT", MANY_ROWS, row -> row + "," + (row % 3 == 0 ? "" : row));
    assertThat(run("SELECT count(*) FROM t WHERE (k, v) NOT IN (SELECT k, v FROM t WHERE k >= 10)"))
        .containsExactly("10");
    assertThat(
            run(
                "SELECT count(*) FROM t WHERE (k, k + 1, k + 2) NOT IN (SELECT k, k + 1, k + 2 FROM"
                    + " t WHERE k >= 10)"))
        .containsExactly("10");
  }

  @Test
  void rowsOfThreeColumnsWithNullsAreNotComparedInPairs() throws Exception {
    load(
        "a BIGINT, b BIGINT, c BIGINT",
        MANY_ROWS,
        row -> row + "," + (row % 3 == 0 ? "" : row) + "," + (row % 2 == 0 ? "" : row));
    assertThat(
            run(
                "SELECT count(*) FROM t WHERE (a, b, c) NOT IN (SELECT a, b, c FROM t WHERE a >="
                    + " 10)"))
        .containsExactly("10");
  }

  /** Every row has the same values in its first six columns. */
  private void loadWideRows(int rows, IntFunction<String> lastTwo) throws Exception {
    load(
        repeat(8, ", ", at -> "c" + at + " INTEGER") + ", side INTEGER",
        rows,
        row -> "0,".repeat(5) + (row % 3 == 0 ? "," : "0,") + lastTwo.apply(row) + "," + row % 2);
  }

  private List<String> countUnmatched(String columns) throws Exception {
    return run(
        "SELECT count(*) FROM t WHERE side = 0 AND (%1$s) NOT IN (SELECT %1$s FROM t WHERE side = 1)"
            .formatted(columns));
  }

  @Test
  void rowsThatDifferOnlyAfterTheirSixthColumnAreNotComparedInPairs() throws Exception {
    loadWideRows(2 * MANY_ROWS, row -> row + "," + (row < 10 ? "" : row));
    assertThat(countUnmatched("c0, c1, c2, c3, c4, c5, c6, c7")).containsExactly("" + MANY_ROWS);
  }

  @Test
  void rowsWithNullsAfterTheirSixthColumnAreNotComparedInPairs() throws Exception {
    loadWideRows(2 * MANY_ROWS, row -> row + ",");
    assertThat(countUnmatched("c0, c1, c2, c3, c4, c5, c6, c7")).containsExactly("" + MANY_ROWS);
  }

  @Test
  void norAreThoseThatDifferOnlyInSuchAColumnThatHasANull() throws Exception {
    // The one row with no id differs from the other side in its first column.
    load(
        repeat(8, ", ", at -> "c" + at + " INTEGER") + ", side INTEGER",
        16_001,
        row -> row == 16_000 ? "1,0,0,0,0,0,,,1" : "0,".repeat(6) + row + ",," + row % 2);
    String idFirst = "c6, c0, c1, c2, c3, c4, c5, c7";
    // The first run loads and compiles classes.
    var _ = nanosToCount(idFirst, 8000);
    long quick = nanosToCount(idFirst, 8000);
    long slow = nanosToCount("c0, c1, c2, c3, c4, c5, c6, c7", 8000);

    KnownBug.shows(
        "not-in-of-two-columns-compares-every-pair",
        "time with the id seventh",
        () -> assertThat(slow).as("time with the id seventh").isLessThan(3 * quick));
  }

  /** The tester runs tasks on this thread, whose own time does not count waiting for a core. */
  private long nanosToCount(String columns, int unmatched) throws Exception {
    ThreadMXBean clock = ManagementFactory.getThreadMXBean();
    long start = clock.getCurrentThreadCpuTime();
    assertThat(countUnmatched(columns)).containsExactly("" + unmatched);
    return clock.getCurrentThreadCpuTime() - start;
  }

  /** Nearly every row has a pattern of nulls of its own. */
  @Test
  void rowsOfDozensOfColumnsAreNotCopiedForEachPatternOfNulls() throws Exception {
    Random random = new Random(1);
    load(
        repeat(24, ", ", at -> "c" + at + " INTEGER") + ", side INTEGER",
        8000,
        row ->
            repeat(24, "", _ -> random.nextInt(10) < 3 ? "," : random.nextInt(4) + ",") + row % 2);
    String columns = repeat(24, ", ", at -> "c" + at);
    String equal = repeat(24, " AND ", at -> "t.c%1$d = u.c%1$d".formatted(at));
    String rows = "SELECT count(*) FROM t WHERE side = 0 AND ";
    String query = rows + "(" + columns + ") NOT IN (SELECT " + columns + " FROM t WHERE side = 1)";
    String defined = "NOT EXISTS (FROM t u WHERE u.side = 1 AND (" + equal + ") IS NOT FALSE)";
    assertThat(run(query))
        .containsExactly("" + engines.duck.query(rows + defined).getFirst().getFirst());
  }

  @Test
  void aJoinKeepsItsEqualityUnderAnOverride() throws Exception {
    load("k BIGINT, v BIGINT", MANY_ROWS, row -> row + "," + 2 * row);
    Dataflow left = Dataflow.of(engines.compile("SELECT k FROM t"));
    Dataflow right = Dataflow.of(engines.compile("SELECT v FROM t"));
    On equal = On.condition(Term.column("k").equalTo(Term.column("v")));
    for (On on : List.of(equal.partitioned(), equal.broadcast())) {
      for (Dataflow joined : List.of(left.join(right, on), left.antiJoin(right, on))) {
        assertThat(engines.tester.run(joined.aggregate(Measure.count()).write("csv")).sortedLines())
            .containsExactly("" + MANY_ROWS / 2);
      }
    }
  }

  @Test
  void keysThatDifferOnlyInTheirNulls() throws Exception {
    Random random = new Random(1);
    load(
        repeat(24, ", ", at -> "c" + at + " INTEGER") + ", s VARCHAR",
        MANY_ROWS,
        _ -> repeat(24, "", _ -> random.nextBoolean() ? "0," : ",") + "a");
    for (String keys : List.of("*", repeat(24, ", ", at -> "c" + at))) {
      String query = "SELECT count(*) FROM (SELECT DISTINCT " + keys + " FROM t)";
      assertThat(run(query)).containsExactly("" + engines.duck.query(query).getFirst().getFirst());
    }
  }

  /** Measuring takes stages too, and must leave enough of them for the rest of the plan. */
  @Test
  void aLongPlanStaysWithinTheLimitOnStages() throws Exception {
    loadFew();
    String steps =
        chain(150, "SELECT k + 1 AS k, sum(v) OVER (PARTITION BY k + v, v) AS v FROM previous");
    Output job =
        new Output(
            engines.compile(steps + " SELECT sum(v) FROM s150"), "csv", Map.of(), new Tuning(0, 2));
    JobOutput output =
        engines.tester.run(Planner.plan(job, engines.tester.catalog(), Costs.AS_IF_LARGE));
    assertThat(output.sortedLines()).containsExactly("4950");
    assertThat(output.stages())
        .anyMatch(stage -> stage.contains("plan the rest"))
        .hasSizeLessThanOrEqualTo(256 - 16);
  }

  @Test
  void aVeryWideQuery() throws Exception {
    load(
        repeat(10_000, ", ", at -> "c" + at + " INTEGER"),
        2,
        row -> repeat(10_000, ",", at -> "" + (row + at)));
    assertThat(run("SELECT " + repeat(10_000, ", ", at -> "sum(c" + at + ")") + " FROM t"))
        .containsExactly(repeat(10_000, ",", at -> "" + (1 + 2 * at)));
  }

  /** Guarded or not, each subquery takes two stages, or three if it groups twice. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "110 | SELECT max(v - %d) FROM t",
        "110 | SELECT sum(u.v * %d) FROM t u WHERE u.k = t.k AND u.v + 1 > 5",
        "50 | SELECT max(m) FROM (SELECT max(v - %d) AS m FROM t GROUP BY k)"
      })
  void aCaseOfManyGuardedSubqueriesStaysWithinTheLimitOnStages(int count, String subquery)
      throws Exception {
    loadFew();
    String bands = repeat(count, " ", at -> "WHEN v > (" + subquery.formatted(at) + ") THEN " + at);
    JobOutput output =
        engines.assertAgree("SELECT v, CASE " + bands + " END FROM t", false, Tuning.AUTOMATIC, 1);
    assertThat(output.stages()).hasSizeLessThanOrEqualTo(256);
  }

  /** On a table of 9 MB, joins are shuffled, and a guard takes about ten stages. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "25 | %s | + | coalesce((SELECT max(z + %1$d) FROM b WHERE b.id = a.id), (SELECT max(z)"
            + " FROM b WHERE b.id = a.id - %1$d))",
        "8 | CASE %s END | '' | WHEN (id, x, y) IN (SELECT id + %d, x, z FROM b) THEN 1",
        "8 | CASE %s END | '' | WHEN (id, x) IN (SELECT id + %d, z FROM b) THEN 1"
      })
  void subqueriesOfALargerTableStayWithinTheLimitOnStages(
      int count, String whole, String between, String term) throws Exception {
    engines = new Engines(List.of(), new JobTester().withSlots(2));
    engines.tester.put(
        "t/a.csv",
        "id,x,y,z,k\n"
            + repeat(
                400_000,
                "",
                id -> id + "," + id % 1000 + "," + id % 77 + "," + id % 91 + "," + id + "\n"));
    String query =
        "CREATE EXTERNAL TABLE a (id BIGINT, x BIGINT, y BIGINT) LOCATION 't/';"
            + "CREATE EXTERNAL TABLE b (id BIGINT, x BIGINT, z BIGINT) LOCATION 't/';"
            + "SELECT sum("
            + whole.formatted(repeat(count, " " + between + " ", term::formatted))
            + ") FROM a";
    assertThat(engines.plan(query, Tuning.AUTOMATIC, Costs.CLOUD).stages().size())
        .isLessThanOrEqualTo(256);
  }

  @Test
  void aCaseWithASubqueryInEachCondition() throws Exception {
    loadFew();
    for (String bound : List.of("max(v) - %d", "max(v - %d)")) {
      String bands =
          repeat(
              24, " ", at -> "WHEN v > (SELECT " + bound.formatted(4 * at) + " FROM t) THEN " + at);
      String query = "SELECT v, CASE " + bands + " END FROM t";
      engines.assertAgree(query, false, Tuning.AUTOMATIC, 1);
    }
  }
}
