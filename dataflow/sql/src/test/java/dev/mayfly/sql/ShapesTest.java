package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The plans for percentiles, for the first rows of each key and for hot windows, against DuckDB and
 * under seeded faults.
 */
final class ShapesTest {
  private static final int QUERIES = Integer.getInteger("mayfly.shapeQueries", 12);
  private static final int ROWS = 20_000;
  private static final Tuning TUNING = new Tuning(300_000, 0);
  private static final List<String> KEYS =
      List.of("k", "s", "k % 3, s IS NULL", "n % 7000", "n < 0");
  private static final List<String> NUMBERS =
      List.of("k", "n", "f", "far", "k % 2", "CAST(n AS INTEGER) - 9000");

  private static final List<String> CALLS_OF_PEERS =
      """
      rank() OVER w
      cume_dist() OVER w
      sum(k) OVER w
      max(s) OVER w
      sum(CASE n WHEN 77 THEN CAST('inf' AS DOUBLE) WHEN 9000 THEN CAST('-inf' AS DOUBLE) ELSE k END) OVER w
      avg(k) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
      """
          .lines()
          .toList();
  private static final List<String> CALLS_OF_ROWS =
      """
      row_number() OVER w
      ntile(7) OVER w
      lag(s) OVER w
      lag(n, 90, -1) OVER w
      lead(far, 3, 0) OVER w
      count(f) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
      sum(n) OVER (w ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING)
      min(s) OVER (w ROWS BETWEEN 1 FOLLOWING AND 4 FOLLOWING)
      nth_value(n, 2) OVER (w ROWS BETWEEN 9 PRECEDING AND 3 PRECEDING)
      """
          .lines()
          .toList();

  private static Engines roomy;
  private static Engines cramped;

  private int resumes;
  private int splits;

  @BeforeAll
  static void load() throws Exception {
    Random random = new Random(1);
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < ROWS; row++) {
      Stream<Object> values =
          Stream.of(
              random.nextBoolean() ? 0 : random.nextInt(500) - 250,
              "page/" + random.nextInt(40),
              random.nextInt(20) == 0
                  ? -0.0
                  : Math.scalb(random.nextGaussian(), random.nextInt(-9, 9)),
              random.nextLong() >> 1);
      csv.append(
          TestTable.line(
              Stream.concat(
                  values.map(value -> random.nextInt(10) == 0 ? null : value), Stream.of(row))));
    }
    List<TestTable> tables =
        List.of(
            new TestTable(
                "t", "k BIGINT, s VARCHAR, f DOUBLE, far BIGINT, n BIGINT", csv.toString()));
    roomy = new Engines(tables, new JobTester().withSlots(16));
    cramped = new Engines(tables, new JobTester().withSlots(16).withHeap(1 << 20));
  }

  @AfterAll
  static void close() throws Exception {
    roomy.close();
    cramped.close();
  }

  @Test
  void percentilesAreExact() throws Exception {
    for (int seed = 0; seed < QUERIES; seed++) {
      Random random = new Random(Hasher.mix(seed));
      String keys = pick(random, KEYS);
      List<String> measures = new ArrayList<>(List.of(percentile(random), percentile(random)));
      measures.add(
          pick(
              random,
              List.of(
                  "count(*)",
                  "avg(k)",
                  "max(s)",
                  "count(DISTINCT s)",
                  "quantile_disc(s, 0.3)",
                  "median(n) FILTER (WHERE k > 200)")));
      Collections.shuffle(measures, random);
      String query =
          "SELECT "
              + String.join(", ", measures)
              + pick(
                      random,
                      List.of(
                          " FROM t",
                          ", %1$s FROM t GROUP BY %1$s",
                          ", %1$s FROM t GROUP BY ROLLUP (%1$s)"))
                  .formatted(keys);
      JobOutput output = check(query, seed);
      assertThat(output.stages()).as(query).anyMatch(stage -> stage.contains("percentiles"));
      assertThat(String.join(";", output.stages()).contains("tally values"))
          .as(query)
          .isEqualTo(isAsIfLarge(seed));
    }
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  @Test
  void severalDistinctValuesShareOneGrouping() throws Exception {
    List<String> measures =
        List.of(
            "count(DISTINCT k)",
            "count(DISTINCT far)",
            "count(DISTINCT CAST(n % 900 AS INTEGER))",
            "sum(DISTINCT k % 70)",
            "sum(DISTINCT n % 80)",
            "count(DISTINCT s)",
            "count(DISTINCT substr(s, 1, 6))",
            "count(DISTINCT f)",
            "count(*)",
            "avg(k)");
    for (int seed = 0; seed < QUERIES / 2; seed++) {
      List<String> chosen = new ArrayList<>(measures);
      Random random = new Random(Hasher.mix(seed));
      Collections.shuffle(chosen, random);
      String query =
          "SELECT %s FROM t GROUP BY %s"
              .formatted(String.join(", ", chosen.subList(0, 5)), pick(random, KEYS));
      assertThat(check(query, seed).stages()).as(query).anyMatch(stage -> stage.contains("repeat"));
    }
    assertThat(resumes).isPositive();
  }

  @Test
  void distinctTextBesideDistinctJsonStaysText() throws Exception {
    check(
        "SELECT count(DISTINCT s), count(DISTINCT json_extract('[' || k || ']', '$[0]')) FROM t",
        0);
  }

  @Test
  void aGroupWithMoreValuesThanOneRunHoldsHasItsPercentiles() throws Exception {
    check(
        """
        SELECT median(v), quantile_disc(v, 0.999), count(*)
        FROM (SELECT a.n * 1009 + b.n AS v FROM t a, (SELECT n FROM t WHERE n < 90) b)
        """,
        0);
  }

  @Test
  void theExtremesOfEachTypeHaveTheirPlaces() throws Exception {
    assertThat(
            roomy.lines(
                """
                SELECT quantile_disc(i, 0), quantile_disc(i, 1), median(i),
                  quantile_disc(d, 0), quantile_disc(d, 0.5), quantile_disc(d, 0.75), quantile_disc(d, 1)
                FROM (SELECT CAST(i AS BIGINT) AS i, CAST(d AS DOUBLE) AS d FROM (VALUES
                  ('-9223372036854775808', 'NaN'), ('9223372036854775807', '-inf'), ('-1', 'inf'), ('0', '-1.5')) v (i, d))
                """))
        .containsExactly(
            "-9223372036854775808,9223372036854775807,-0.5,-Infinity,-1.5,Infinity,NaN");
  }

  @Test
  void theFirstRowsOfEachKeyKeepTheirRanks() throws Exception {
    for (int seed = 0; seed < QUERIES; seed++) {
      Random random = new Random(Hasher.mix(seed));
      boolean tied = random.nextBoolean();
      String query =
          """
          SELECT * FROM (SELECT *, %s() OVER w AS place, dense_rank() OVER w AS dense FROM t
            WINDOW w AS (%s ORDER BY %s %s NULLS %s %s)) WHERE %s
          """
              .formatted(
                  tied ? "rank" : "row_number",
                  random.nextInt(6) == 0 ? "" : "PARTITION BY " + pick(random, KEYS),
                  random.nextInt(6) == 0 ? "CAST(far AS DECIMAL(38, 1))" : pick(random, NUMBERS),
                  pick(random, List.of("ASC", "DESC")),
                  pick(random, List.of("FIRST", "LAST")),
                  tied ? "" : ", n",
                  pick(
                      random,
                      List.of(
                          "place = 1",
                          "place = 3",
                          "place < 5",
                          "12 >= place",
                          "n > 9 AND place <= 2")));
      assertThat(check(query, seed).stages())
          .as(query)
          .anyMatch(stage -> stage.contains("first of each key"));
    }
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM t QUALIFY row_number() OVER (PARTITION BY s ORDER BY n) > 2",
        "SELECT n FROM t QUALIFY 2 <> row_number() OVER (PARTITION BY s ORDER BY n)",
        "SELECT n FROM t QUALIFY dense_rank() OVER (PARTITION BY s ORDER BY k % 5) <= 2",
        "SELECT n, lead(n) OVER w FROM t WINDOW w AS (PARTITION BY s ORDER BY n) QUALIFY"
            + " row_number() OVER w = 1"
      })
  void rowsThatStillCountAreKept(String query) throws Exception {
    check(query, 0);
  }

  @Test
  void tasksShareAWindowThatHasAHotKeyOrNone() throws Exception {
    for (int seed = 0; seed < QUERIES; seed++) {
      Random random = new Random(Hasher.mix(seed));
      boolean tied = random.nextInt(3) == 0;
      List<String> calls =
          Stream.generate(
                  () -> pick(random, tied || random.nextBoolean() ? CALLS_OF_PEERS : CALLS_OF_ROWS))
              .limit(3)
              .toList();
      String query =
          "SELECT n, %s FROM t WINDOW w AS (%s ORDER BY %s %s NULLS %s %s)"
              .formatted(
                  String.join(", ", calls),
                  pick(
                      random,
                      List.of(
                          "",
                          "PARTITION BY CASE WHEN abs(k) > 150 THEN k ELSE 0 END",
                          "PARTITION BY k > 200, s IS NULL")),
                  pick(random, List.of("f", "s", "far", "n % 50")),
                  pick(random, List.of("ASC", "DESC")),
                  pick(random, List.of("FIRST", "LAST")),
                  tied ? "" : ", n");
      assertThat(check(query, seed, Costs.AS_IF_LARGE).stages())
          .as(query)
          .anyMatch(stage -> stage.contains("window of a range"));
    }
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lag(k) OVER (PARTITION BY n % 5000 ORDER BY n)",
        "lag(k, 101) OVER (ORDER BY n)",
        "first_value(s) OVER (PARTITION BY k ORDER BY n ROWS 200 PRECEDING)",
        "sum(k) OVER (ORDER BY n ROWS BETWEEN UNBOUNDED PRECEDING AND 3 PRECEDING)",
        "count(*) OVER (ORDER BY n RANGE 5 PRECEDING)"
      })
  void evenKeysAndCallsThatReachTooFarKeepWholePartitions(String call) throws Exception {
    assertThat(check("SELECT n, " + call + " FROM t", 0, Costs.AS_IF_LARGE).stages())
        .noneMatch(stage -> stage.contains("range"));
  }

  private static String percentile(Random random) {
    return "percentile_%s(%s) WITHIN GROUP (ORDER BY %s %s)"
        .formatted(
            pick(random, List.of("cont", "disc")),
            pick(random, List.of("0.125", "0.25", "0.5", "0.9375", "1")),
            pick(random, NUMBERS),
            pick(random, List.of("ASC", "DESC")));
  }

  private JobOutput check(String query, int seed) throws Exception {
    return check(query, seed, isAsIfLarge(seed) ? Costs.AS_IF_LARGE : Costs.CLOUD);
  }

  private JobOutput check(String query, int seed, Costs costs) throws Exception {
    Engines engines = seed % 2 == 0 ? roomy : cramped;
    JobOutput output =
        engines.assertAnswer(query, engines.duck.query(query), false, TUNING, costs, seed);
    resumes += output.faults().resumes();
    splits += output.faults().splits();
    return output;
  }

  private static boolean isAsIfLarge(int seed) {
    return seed % 3 == 1;
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
