package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Joins, windows, groupings and unions of rows with a few busy keys, against DuckDB and under
 * seeded faults. {@code -Dmayfly.hotQueries=N} runs more of them.
 */
final class HotBucketsTest {
  private static final int QUERIES = Integer.getInteger("mayfly.hotQueries", 8);
  private static final int CLICKS = 6000;
  private static final int USERS = 1500;
  private static final Tuning TUNING = new Tuning(30_000, 0);
  private static final String COLUMNS =
      "id BIGINT, k BIGINT, s VARCHAR, f DOUBLE, n BIGINT, w VARCHAR";

  /** Rows cost more than their bytes, as in the cloud, since a hot key packs into almost none. */
  private static final Costs COSTS = new Costs(1e-3, 2e-2, 2e-2, 0.02, 0.03, 0.4, 0);

  private static final String SESSIONS =
      """
      SELECT k, session, min(n), count(*), max(w) FROM (
        SELECT k, n, w, sum(fresh) OVER (PARTITION BY k ORDER BY n) AS session FROM (
          SELECT k, n, w, CASE WHEN n - lag(n) OVER (PARTITION BY k ORDER BY n) <= 1 THEN 0 ELSE 1
            END AS fresh FROM c))
      GROUP BY k, session
      """;

  private static final List<String> KEYS =
      List.of(
          "u.k = c.k",
          "u.s = c.s",
          "u.f = c.f",
          "u.k = c.k AND u.s = c.s",
          "u.k + 1 = c.k + 1",
          "u.k IS NOT DISTINCT FROM c.k",
          "ARRAY[coalesce(u.k, -1), 1] = ARRAY[coalesce(c.k, -1), 1]");

  private static final List<String> CONDITIONS =
      List.of("", " AND u.n > c.n", " AND coalesce(length(u.w), 0) + c.n < 40", " AND u.f <= c.n");

  /** Each yields k, a, b and w. */
  private static final List<String> JOINS =
      List.of(
          "SELECT u.k, u.n AS a, c.n AS b, c.w FROM u LEFT JOIN c ON %s",
          "SELECT c.k, u.n AS a, c.n AS b, u.w FROM c RIGHT JOIN u ON %s",
          "SELECT c.k, u.n AS a, c.n AS b, c.w FROM u FULL JOIN c ON %s",
          "SELECT k, n AS a, id AS b, w FROM u WHERE EXISTS (SELECT 1 FROM c WHERE %s)",
          "SELECT k, n AS a, id AS b, w FROM u WHERE NOT EXISTS (SELECT 1 FROM c WHERE %s)",
          "SELECT u.k, u.n AS a, c.n AS b, c.w FROM (SELECT * FROM u UNION ALL SELECT id, k + 9000,"
              + " s || 'x', f + 9000, n, w FROM c WHERE n > 0) u JOIN c ON %s",
          "SELECT u.k, u.n AS a, c.n AS b, u.w FROM (SELECT k, min(s) AS s, min(f) AS f, max(n) AS"
              + " n, max(w) AS w FROM u GROUP BY k) u LEFT JOIN c ON %s");

  private static final List<String> USES =
      List.of(
          "SELECT * FROM j",
          "SELECT k, count(*), sum(a - b), max(w) FROM j GROUP BY k",
          "SELECT b % 7, count(DISTINCT a), min(w) FROM j GROUP BY 1",
          "SELECT k, a, rank() OVER (PARTITION BY k ORDER BY a, b) FROM j",
          "SELECT j.k, j.a, v.id FROM j LEFT JOIN u v ON j.k = v.k AND v.n > j.a + 900");

  private static final List<String> PARTITIONS = List.of("k", "s", "f", "k, s", "ARRAY[k]");
  private static final List<String> ORDERS = List.of("n, id", "n DESC, id", "w NULLS FIRST, id");

  /** Those that hold for rows in any order of their ties come first. */
  private static final List<String> CALLS =
      List.of(
          "sum(%1$s) OVER (%2$s)",
          "rank() OVER (%2$s)",
          "dense_rank() OVER (%2$s)",
          "count(%1$s) OVER (%2$s ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
          "row_number() OVER (%2$s)",
          "lag(%1$s, 2) OVER (%2$s)",
          "lead(%1$s) OVER (%2$s)",
          "first_value(%1$s) OVER (%2$s)",
          "nth_value(%1$s, 3) OVER (%2$s) + last_value(%1$s) OVER (%2$s)",
          "last_value(%1$s) OVER (%2$s ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
          "min(%1$s) OVER (%2$s ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING)");

  private static final int CALLS_OF_PEERS = 4;

  private final List<String> stages = new ArrayList<>();
  private Tuning tuning = TUNING;
  private int resumes;
  private int splits;

  @Test
  void everyKindOfJoinAgreesWithDuckDb() throws Exception {
    for (int seed = 0; seed < QUERIES; seed++) {
      Random random = new Random(seed);
      String on = any(KEYS, random) + any(CONDITIONS, random);
      String join = JOINS.get(seed % JOINS.size()).formatted(on);
      check("WITH j AS (" + join + ") " + USES.get(seed % USES.size()), seed);
    }
    assertReached("join hot buckets", "look up matches");
    assertThat(splits).isPositive();
  }

  @Test
  void aHotKeyInTheOnlyPartitionIsJoinedThere() throws Exception {
    tuning = new Tuning(0, 1);
    check("SELECT u.k, c.n FROM u LEFT JOIN c ON u.k = c.k", 0);
  }

  @Test
  void chainsOfWindowsAndGroupingsAgreeWithDuckDb() throws Exception {
    for (int seed = 0; seed < QUERIES; seed++) {
      Random random = new Random(seed);
      String keys = any(PARTITIONS, random);
      boolean ties = random.nextBoolean();
      String order = ties ? any(List.of("n", "n % 3", "n > 9 DESC"), random) : any(ORDERS, random);
      String query = "SELECT *, ARRAY[n, id] AS l, n AS x FROM c";
      for (int window = random.nextInt(3); window >= 0; window--) {
        String by = random.nextInt(5) == 0 ? any(PARTITIONS, random) : keys;
        String call =
            CALLS
                .get(random.nextInt(ties ? CALLS_OF_PEERS : CALLS.size()))
                .formatted("x", "PARTITION BY " + by + " ORDER BY " + order);
        String filter = random.nextInt(4) == 0 ? " WHERE x % 5 > 0" : "";
        query = "SELECT id, k, s, f, n, w, l, %s AS x FROM (%s)%s".formatted(call, query, filter);
      }
      List<String> uses =
          List.of(
              "SELECT id, x, l[2], w FROM (%s)",
              "SELECT k, s, x %% 4, count(*), max(w), sum(l[1]) FROM (%s) GROUP BY 1, 2, 3",
              "SELECT k, n, sum(t) OVER (PARTITION BY k ORDER BY n) FROM (SELECT k, n, sum(x) AS t"
                  + " FROM (%s) GROUP BY k, n)",
              "SELECT u.id, sum(x) FROM (%s) j JOIN u ON j.k = u.k GROUP BY 1");
      check(uses.get(seed % uses.size()).formatted(query), seed);
    }
    assertReached("read hot buckets", "window of a range");
  }

  @Test
  void unionsOfEveryKindOfBranchAgreeWithDuckDb() throws Exception {
    List<String> branches =
        List.of(
            "SELECT k, n, w, ARRAY[n, k] AS l FROM c",
            "SELECT k, n + 1, s, ARRAY[id, NULL] FROM u WHERE n < 500",
            "SELECT k, count(*), max(w), ARRAY[min(n), 1] FROM c GROUP BY k",
            "SELECT c.k, u.n, c.w, ARRAY[c.n, u.n] FROM c JOIN u ON c.k = u.k AND c.n < u.n",
            "SELECT u.k, c.n, u.w, ARRAY[u.id, c.n] FROM u LEFT JOIN c ON u.id = c.id",
            "SELECT k, rank() OVER (PARTITION BY k ORDER BY n), w, CASE WHEN n > 9 THEN ARRAY[n, k]"
                + " END FROM c",
            "SELECT 1, 2, NULL, ARRAY[3, 4]");
    List<String> uses =
        List.of(
            "SELECT k, n, w, l[2] FROM j",
            "SELECT k, count(*), max(w), sum(l[1]) FROM j GROUP BY k",
            "SELECT u.n % 9, sum(j.n * u.id) FROM j JOIN u ON j.n = u.id GROUP BY 1",
            "SELECT u.id, count(j.n), min(j.w) FROM u LEFT JOIN j ON j.k = u.k GROUP BY 1",
            "SELECT k, n, sum(l[2]) OVER (PARTITION BY k ORDER BY n) FROM j",
            "SELECT k, n FROM j ORDER BY n DESC NULLS LAST, k NULLS LAST LIMIT 70");
    for (int seed = 0; seed < QUERIES; seed++) {
      Random random = new Random(seed);
      String union =
          Stream.generate(() -> any(branches, random))
              .limit(random.nextInt(2, 5))
              .collect(Collectors.joining(" UNION ALL "));
      check("WITH j (k, n, w, l) AS (" + union + ") " + uses.get(seed % uses.size()), seed);
    }
    assertReached(" + ", "union, partial aggregate");
    assertThat(splits).isPositive();
  }

  @Test
  void aUnionIsTotalledWhereItIsScanned() throws Exception {
    JobOutput output =
        check(
            "SELECT n % 3, max(w) FROM (SELECT * FROM c UNION ALL SELECT * FROM u) GROUP BY 1", 1);
    assertThat(output.stages().getFirst())
        .endsWith("(scan c/ + scan u/), union, partial aggregate");
  }

  @Test
  void sessionsAreExchangedOnceButForTheirHotKeys() throws Exception {
    List<String> ran = check(SESSIONS, 1).stages();
    assertThat(ran).filteredOn(stage -> stage.contains("deal into ranges")).hasSize(1);
    assertThat(ran.getLast()).containsPattern("read \\([^)]*\\), window, window\\)?, aggregate");
    assertThat(ran).noneMatch(stage -> stage.contains(CLICKS + " rows") && stage.contains("deal"));
  }

  /** A bot has two fifths of the rows of each result, and there are eight slots. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT u.id, c.id FROM u LEFT JOIN c ON u.k = c.k",
        "SELECT u.id, c.id FROM u LEFT JOIN c ON u.k = c.k AND u.n <> c.n",
        "SELECT u.id, c.id FROM c RIGHT JOIN u ON u.s = c.s",
        "SELECT id, lag(n) OVER (PARTITION BY k ORDER BY id) FROM c",
        "SELECT id, count(*) OVER (PARTITION BY k) FROM c",
        "SELECT id, rank() OVER v, max(w) OVER v FROM c WINDOW v AS (PARTITION BY k ORDER BY n >"
            + " 9)",
        "SELECT k, dense_rank() OVER (PARTITION BY k ORDER BY n > 9) FROM c",
        "SELECT id, dense_rank() OVER (PARTITION BY k ORDER BY n) FROM c",
        "SELECT first_value(w) OVER v, last_value(f) OVER v FROM c WINDOW v AS (PARTITION BY k"
            + " ORDER BY id)",
        "SELECT id, rank() OVER (PARTITION BY k ORDER BY id) FROM (SELECT k, id FROM c GROUP BY 1,"
            + " 2)",
        "SELECT c.id, max(u.n + c.n) FROM c JOIN u ON c.k = u.k GROUP BY c.k, c.id"
      })
  void noTaskGetsAllOfAHotKey(String query) throws Exception {
    Random random = new Random(1);
    try (Engines engines =
        engines(row -> row % 5 < 2 ? 7 : random.nextInt(USERS), row -> row, random, 8, 256 << 10)) {
      JobOutput output =
          engines.assertAnswer(query, engines.duck.query(query), false, TUNING, COSTS, 1);
      assertThat(engines.tester.run(engines.plan(query, TUNING, COSTS)).files())
          .as("%s", output.stages())
          .allMatch(file -> file.rows() < CLICKS / 3);
    }
  }

  private void assertReached(String... steps) {
    for (String step : steps) {
      assertThat(stages).as(step).anyMatch(stage -> stage.contains(step));
    }
    assertThat(resumes).isPositive();
  }

  private JobOutput check(String query, int seed) throws Exception {
    Random random = new Random(31L * seed + 7);
    int bots = random.nextInt(1, 4);
    int firstBot = random.nextInt(-1, 2);
    try (Engines engines =
        engines(
            _ ->
                random.nextInt(5) < 3 ? firstBot + random.nextInt(bots) : random.nextInt(2 * USERS),
            row -> row < 12 ? random.nextInt(-1, 3) : row,
            random,
            random.nextInt(8, 25),
            random.nextBoolean() ? 256 << 10 : 8 << 20)) {
      JobOutput output =
          engines.assertAnswer(query, engines.duck.query(query), false, tuning, COSTS, seed);
      stages.addAll(output.stages());
      resumes += output.faults().resumes();
      splits += output.faults().splits();
      return output;
    }
  }

  private static String any(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Engines engines(
      IntUnaryOperator clicks, IntUnaryOperator users, Random random, int slots, int heap)
      throws Exception {
    return new Engines(
        List.of(table("c", CLICKS, clicks, random), table("u", USERS, users, random)),
        new JobTester().withSlots(slots).withHeap(heap));
  }

  private static TestTable table(String name, int rows, IntUnaryOperator keys, Random random) {
    return new TestTable(
        name,
        COLUMNS,
        IntStream.range(0, rows)
            .mapToObj(row -> line(row, keys.applyAsInt(row), random))
            .collect(Collectors.joining()));
  }

  /** A negative key stands for null. One text in a hundred has half of all the bytes. */
  private static String line(int id, int key, Random random) {
    int n = random.nextInt(1000);
    String text = random.nextInt(9) == 0 ? null : n + "é".repeat(id % 100 == 0 ? 400 : id % 4);
    double real = key == 0 && random.nextBoolean() ? -0.0 : key / 4.0;
    return TestTable.line(
        key < 0
            ? Stream.of(id, null, null, null, n, text)
            : Stream.of(id, key, "k" + key, real, n, text));
  }
}
