package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Joins whose right side is too large to broadcast, against DuckDB and under seeded faults. */
final class HotKeysTest {
  private static final int QUERIES = Integer.getInteger("mayfly.hotQueries", 18);
  private static final int LEFT_ROWS = 24_000;
  private static final int RIGHT_ROWS = 12_000;
  private static final Tuning TUNING = new Tuning(150_000, 0);
  private static final String COLUMNS = "k BIGINT, s VARCHAR, f DOUBLE, n BIGINT";
  private static final String TOTALS =
      "SELECT u.n % 3, count(*), sum(t.n) FROM t LEFT JOIN u ON t.k = u.k AND t.n > u.n GROUP BY 1";

  private static final List<String> KEYS =
      List.of(
          "t.k = u.k",
          "t.s = u.s",
          "t.f = u.f",
          "t.k = u.k AND t.s = u.s",
          "t.k + 1 = u.k",
          "t.k IS NOT DISTINCT FROM u.k",
          "t.s IS NOT DISTINCT FROM u.s AND t.k = u.k");
  private static final List<String> CONDITIONS = List.of("", " AND t.n > u.n", " AND u.n < 70");

  /** Each yields k, a and b. */
  private static final List<String> JOINS =
      List.of(
          "SELECT t.k, t.n AS a, u.n AS b FROM t JOIN u ON %s",
          "SELECT t.k, t.n AS a, u.n AS b FROM t LEFT JOIN u ON %s",
          "SELECT u.k, t.n AS a, u.n AS b FROM u RIGHT JOIN t ON %s",
          "SELECT u.k, t.n AS a, u.n AS b FROM t FULL JOIN u ON %s",
          "SELECT k, n AS a, n + 1 AS b FROM t WHERE EXISTS (SELECT 1 FROM u WHERE %s)",
          "SELECT k, n AS a, n + 1 AS b FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE %s)",
          "SELECT t.k, v.n AS a, u.n AS b FROM t LEFT JOIN v ON t.n = v.k LEFT JOIN u ON %s");

  private static final List<String> USES =
      List.of(
          "SELECT b % 7, count(*), sum(a * b), min(k) FROM j GROUP BY 1",
          "SELECT k, count(*), max(a - b) FROM j GROUP BY k",
          "SELECT count(DISTINCT a + b), count(*) FROM j",
          "SELECT * FROM j ORDER BY a DESC NULLS LAST, b NULLS LAST, k NULLS LAST LIMIT 50",
          "SELECT v.s, sum(a * v.n) FROM j LEFT JOIN v ON j.b = v.k GROUP BY 1",
          "SELECT u.n, sum(a * u.n) FROM j LEFT JOIN u ON j.a + j.b = u.k GROUP BY 1",
          "SELECT v.k, sum(a * v.n) FROM v LEFT JOIN j ON j.b = v.k AND a > v.n GROUP BY 1",
          "SELECT a, count(*) FROM (SELECT a + b AS a FROM j UNION ALL SELECT n FROM v) GROUP BY a",
          "SELECT sum(r) FROM (SELECT rank() OVER (PARTITION BY a ORDER BY b) AS r FROM j)");

  private final Random random = new Random(1);

  @Test
  void everyKindOfJoinAndOfConsumerAgreesWithDuckDb() throws Exception {
    int forked = 0;
    int resumes = 0;
    int splits = 0;
    try (Engines engines = engines(_ -> skewed(), this::mostlyUnique)) {
      for (int seed = 0; seed < QUERIES; seed++) {
        String join = JOINS.get(seed % JOINS.size()).formatted(any(KEYS) + any(CONDITIONS));
        String query = "WITH j AS (" + join + ") " + USES.get(seed % USES.size());
        JobOutput output = check(engines, query, seed);
        if (has(output, "join hot keys")) {
          forked++;
          resumes += output.faults().resumes();
          splits += output.faults().splits();
        }
      }
    }
    assertThat(forked).isGreaterThan(QUERIES / 2);
    assertThat(resumes).isPositive();
    assertThat(splits).isPositive();
  }

  /** The hot keys' rows are too many for one reader to gather, and the others are not. */
  @Test
  void aGroupStaysWholeWhenOnlyItsRareKeysAreFew() throws Exception {
    String wide = "x".repeat(500);
    String rows =
        IntStream.range(0, LEFT_ROWS)
            .mapToObj(row -> Stream.of(row % 16 == 0 ? row : row % 5, wide + row % 7, 0.0, row))
            .map(TestTable::line)
            .collect(Collectors.joining());
    String query =
        "SELECT m, count(*), max(l) FROM (SELECT count(*) OVER w AS m, length(max(t.s) OVER w) AS"
            + " l, t.f FROM t JOIN u ON t.k = u.k WINDOW w AS (PARTITION BY (t.n + u.n) % 50))"
            + " WHERE f = 0 GROUP BY m";
    Costs guessing = new Costs(1e-3, 1e-3, 1e-3, 0.02, 0.03, 0.4, 64 << 20);
    try (Engines engines =
        new Engines(
            List.of(new TestTable("t", COLUMNS, rows), table("u", 2 * RIGHT_ROWS, row -> row)),
            new JobTester().withSlots(4).withHeap(2 << 20))) {
      JobOutput output =
          engines.assertAnswer(
              query, engines.duck.query(query), false, new Tuning(3 << 20, 0), guessing, 1);
      assertThat(has(output, "join hot keys")).isTrue();
      assertThat(output.stages()).anyMatch(stage -> stage.matches("[2-4] .*window.*"));
    }
  }

  @Test
  void onlyTheRowsOfRareKeysAreShuffled() throws Exception {
    try (Engines engines = engines(row -> row % 8 == 0 ? row : row % 5, row -> row)) {
      assertThat(check(engines, TOTALS, 1).stages())
          .anyMatch(stage -> stage.contains(" 2999 rows") && stage.contains("partitioned join"));
    }
  }

  @Test
  void hotAndRareRowsAreSortedTogether() throws Exception {
    String query = "SELECT t.n, u.n, t.k FROM t JOIN u ON t.k = u.k ORDER BY 2, 1 DESC, 3";
    try (Engines engines = engines(row -> row % 8 == 0 ? row : row % 5, row -> row)) {
      JobOutput output =
          engines.assertAnswer(
              query, engines.duck.query(query), true, TUNING, Costs.AS_IF_LARGE, 1);

      assertThat(has(output, "join hot keys")).isTrue();
      assertThat(has(output, "deal into ranges")).isTrue();
    }
  }

  @Test
  void evenKeysCostOnlyASample() throws Exception {
    try (Engines engines = engines(_ -> random.nextInt(4 * LEFT_ROWS), row -> row)) {
      JobOutput output = check(engines, TOTALS, 1);
      assertThat(has(output, "sample keys")).isTrue();
      assertThat(has(output, "hot keys")).isFalse();
    }
  }

  @Test
  void hotKeysWithTooManyRightRowsAreShuffled() throws Exception {
    String query =
        "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM u WHERE t.k = u.k AND t.n > u.n)";
    try (Engines engines = engines(row -> row % 500, row -> row % 500)) {
      JobOutput output = check(engines, query, 1);
      assertThat(has(output, "pick rows with hot keys")).isTrue();
      assertThat(has(output, "join hot keys")).isFalse();
    }
  }

  @Test
  void rowsThatAreWrittenOutAreNotSampled() throws Exception {
    try (Engines engines = engines(_ -> skewed(), row -> row)) {
      JobOutput output = check(engines, "SELECT t.n, u.n FROM t JOIN u ON t.k = u.k", 1);
      assertThat(has(output, "partitioned join")).isTrue();
      assertThat(has(output, "sample keys")).isFalse();
    }
  }

  @Test
  void aBadRecordInTheSampleCountsOnce() throws Exception {
    try (Engines engines = engines(_ -> skewed(), row -> row)) {
      engines.tester.put("t/a.csv", "oops,a,1,1\n");
      String tables =
          TestTable.declare(Stream.of("t", "u").map(name -> table(name, 0, row -> row)).toList())
              .replace("header false", "header false, max_bad_records 1");
      Output job = new Output(Sql.compile(tables + TOTALS), "csv", Map.of(), TUNING);

      JobOutput output =
          engines.tester.run(Planner.plan(job, engines.tester.catalog(), Costs.AS_IF_LARGE));

      assertThat(has(output, "join hot keys")).isTrue();
      assertThat(output.badRecords()).hasSize(1);
    }
  }

  private static boolean has(JobOutput output, String step) {
    return output.stages().stream().anyMatch(stage -> stage.contains(step));
  }

  private static JobOutput check(Engines engines, String query, int seed) throws Exception {
    return engines.assertAnswer(
        query, engines.duck.query(query), false, TUNING, Costs.AS_IF_LARGE, seed);
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A negative key stands for null. */
  private int skewed() {
    return random.nextInt(10) == 0 ? random.nextInt(2 * RIGHT_ROWS) : random.nextInt(-2, 12);
  }

  /** Of the hot keys, some are missing and some have several rows. */
  private int mostlyUnique(int row) {
    return row < 20 ? random.nextInt(-1, 8) : row;
  }

  private Engines engines(IntFunction<Integer> left, IntFunction<Integer> right) throws Exception {
    return new Engines(
        List.of(
            table("t", LEFT_ROWS, left), table("u", RIGHT_ROWS, right), table("v", 60, row -> row)),
        new JobTester().withSlots(4).withHeap(900 << 10));
  }

  private TestTable table(String name, int rows, IntFunction<Integer> keys) {
    return new TestTable(
        name,
        COLUMNS,
        IntStream.range(0, rows).mapToObj(keys).map(this::line).collect(Collectors.joining()));
  }

  private String line(int key) {
    int number = random.nextInt(100);
    double real = key == 0 && random.nextBoolean() ? -0.0 : key / 4.0;
    return TestTable.line(
        key < 0 ? Stream.of(null, null, null, number) : Stream.of(key, "k" + key, real, number));
  }
}
