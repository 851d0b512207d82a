package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeded queries against DuckDB, over inputs that are large enough to get the plans of large jobs.
 * The rows of hot keys, those of rare keys and the right side each lie on either side of the sizes
 * at which the engine changes its ways: 1 MB for a broadcast, 2 MB for one reader to gather an
 * exchange, 4 MB for each further reader, a task's memory, and the size that is worth measuring.
 */
final class ThresholdsTest {
  private static final int ROUNDS = Integer.getInteger("mayfly.thresholdRounds", 1);
  private static final String COLUMNS = "k BIGINT, n BIGINT, s VARCHAR, unread VARCHAR";
  private static final int HOT_ROWS = 10_000;
  private static final int RARE_ROWS = 1_000;
  private static final int RIGHT_ROWS = 20_000;

  /** The bytes of text in a part that is under every threshold, and in one that is over. */
  private static final int SMALL = 200_000;

  private static final int LARGE = 2_500_000;

  /** The planner's guesses follow the size of the file, whatever a query reads of it. */
  private static final int LEFT_FILE_BYTES = 24_000_000;

  private static final List<String> JOINS =
      List.of(
          "SELECT t.k, t.s, t.n AS a, u.n AS b FROM t JOIN u ON t.k = u.k AND t.s > u.s",
          "SELECT t.k, t.s, t.n AS a, length(u.s) + u.n AS b FROM t LEFT JOIN u ON t.k = u.k",
          "SELECT k, s, n AS a, n % 7 AS b FROM t WHERE EXISTS (SELECT 1 FROM u WHERE t.k = u.k AND"
              + " u.s < t.s)");

  /** Each has keys that both hot and rare rows share, and moves the text. */
  private static final List<String> USES =
      List.of(
          "SELECT (a + b) % 50, count(*), sum(length(m)) FROM (SELECT a, b, max(s) OVER (PARTITION"
              + " BY (a + b) % 50) AS m FROM j) GROUP BY 1",
          "SELECT c, count(*), sum(length(m)) FROM (SELECT count(*) AS c, max(s) AS m FROM j GROUP"
              + " BY (100 * a + b + length(s)) % 20000) GROUP BY c",
          "SELECT a, count(DISTINCT s), max(b) FROM j GROUP BY a",
          ", g AS (SELECT a, b, min(s) AS s FROM j GROUP BY a, b) SELECT x.a, count(*),"
              + " min(length(x.s)) FROM g x JOIN (SELECT b, min(s) AS s FROM g GROUP BY b) y ON x.b"
              + " = y.b AND x.s > y.s GROUP BY 1",
          "SELECT a, sum(r) FROM (SELECT a, rank() OVER (PARTITION BY a ORDER BY s) AS r FROM"
              + " (SELECT a, s FROM j UNION ALL SELECT n, s FROM u)) GROUP BY a",
          "SELECT a, b, length(s) FROM j ORDER BY s DESC, a, b NULLS LAST LIMIT 500");

  /** Every exchange is measured, and levels of mergers pay. */
  private static final Costs DEAR_REQUESTS = new Costs(1e-3, 1e-3, 1e-3, 20, 0.03, 0.4, 0);

  private final Set<String> reached = new TreeSet<>();

  @Test
  void everyPlanAgreesWithDuckDb() throws Exception {
    for (int seed = 0; seed < 8 * ROUNDS; seed++) {
      Random random = new Random(seed);
      int hot = (seed & 1) == 0 ? SMALL : LARGE;
      int rare = (seed & 2) == 0 ? SMALL : LARGE;
      int right = (seed & 4) == 0 ? SMALL : LARGE;
      List<TestTable> tables = List.of(left(hot, rare, random), right(right, random));
      try (Engines engines =
          new Engines(tables, new JobTester().withHeap((right == SMALL ? 16 : 4) << 20))) {
        // Every input meets the first use with guessed sizes, and two others in turn.
        check(engines, USES.getFirst(), costs(64 << 20), 4, random);
        check(
            engines,
            USES.get(1 + seed % 5),
            costs(random.nextBoolean() ? 64 << 20 : 8 << 20),
            4,
            random);
        check(engines, USES.get(1 + (seed + 2) % 5), DEAR_REQUESTS, 16, random);
      }
    }
    assertThat(reached)
        .contains(
            "join hot keys",
            "broadcast join",
            "partitioned join",
            "reuse stage",
            "merge (",
            "early merge",
            "guessed readers");
  }

  /**
   * With one slot, only the ceilings decide: a guess of over 64 MB is not broadcast, and there is a
   * reader for each 256 MB.
   */
  @ParameterizedTest
  @CsvSource({
    "400, 56, broadcast, 1",
    "400, 68, partitioned, 1",
    "600, 56, broadcast, 2",
    "600, 68, partitioned, 2"
  })
  void plansOnEitherSideOfTheCeilingsAgreeWithDuckDb(
      int leftMb, int rightMb, String join, int readers) throws Exception {
    Random random = new Random(leftMb + rightMb);
    String rows =
        IntStream.range(0, HOT_ROWS)
            .map(row -> random.nextInt(-1, row % 11 == 0 ? RIGHT_ROWS : 6))
            .mapToObj(key -> line(key, SMALL / HOT_ROWS, "t", "", random))
            .collect(Collectors.joining());
    List<TestTable> tables = List.of(new TestTable("t", COLUMNS, rows), right(SMALL, random));
    try (Engines engines = new Engines(tables, new JobTester().withSlots(1))) {
      engines
          .tester
          .put("t/more.csv.gz", guessedAt(leftMb))
          .put("u/more.csv.gz", guessedAt(rightMb));
      // Both read every column, or the guesses would shrink.
      String joined = " FROM t LEFT JOIN u ON t.k = u.k AND t.unread || t.s > u.unread || u.s";
      String windowed = "SELECT t.k, u.n, max(t.s) OVER (PARTITION BY t.n + u.n)" + joined;
      assertThat(runByGuesses(engines, windowed, random))
          .anyMatch(stage -> stage.contains(join + " join"))
          .anyMatch(stage -> stage.startsWith(readers + " window"));
      String grouped =
          "SELECT t.n, u.n, max(u.unread || u.s), max(t.unread || t.s), count(*) FROM t JOIN u ON"
              + " t.k = u.k GROUP BY 1, 2";
      assertThat(runByGuesses(engines, grouped, random))
          .anyMatch(stage -> stage.contains(join + " join"));
    }
  }

  /** A file of no rows, padded with zeros. The planner takes gzip to hold five times its size. */
  private static byte[] guessedAt(int megabytes) throws IOException {
    ByteArrayOutputStream empty = new ByteArrayOutputStream();
    new GZIPOutputStream(empty).close();
    return Arrays.copyOf(empty.toByteArray(), (megabytes << 20) / 5);
  }

  private static List<String> runByGuesses(Engines engines, String query, Random random)
      throws Exception {
    return engines
        .assertAnswer(
            query,
            engines.duck.query(query),
            false,
            new Tuning(SMALL / 2, 0),
            costs(Long.MAX_VALUE),
            random.nextLong())
        .stages();
  }

  private static Costs costs(long guessedBytes) {
    return new Costs(1e-3, 1e-3, 1e-3, 0.02, 0.03, 0.4, guessedBytes);
  }

  private void check(Engines engines, String use, Costs costs, int scans, Random random)
      throws Exception {
    String query = "WITH j AS (" + JOINS.get(random.nextInt(JOINS.size())) + ") " + use;
    JobOutput output =
        engines.assertAnswer(
            query,
            engines.duck.query(query),
            false,
            new Tuning(LEFT_FILE_BYTES / scans, 0),
            costs,
            random.nextLong());
    for (String stage : output.stages()) {
      Stream.of("join hot keys", "broadcast join", "partitioned join", "reuse stage", "merge (")
          .filter(stage::contains)
          .forEach(reached::add);
      if (stage.matches("[2-9] (window|aggregate).*")) {
        reached.add("guessed readers");
      }
    }
    if (output.merges() > 0) {
      reached.add("early merge");
    }
  }

  private static TestTable left(int hotBytes, int rareBytes, Random random) {
    String unread = "-".repeat((LEFT_FILE_BYTES - hotBytes - rareBytes) / (HOT_ROWS + RARE_ROWS));
    String rows =
        IntStream.range(0, HOT_ROWS + RARE_ROWS)
            .mapToObj(
                row ->
                    row % 11 == 0
                        ? line(
                            random.nextInt(RIGHT_ROWS), rareBytes / RARE_ROWS, "t", unread, random)
                        : line(random.nextInt(-1, 6), hotBytes / HOT_ROWS, "t", unread, random))
            .collect(Collectors.joining());
    return new TestTable("t", COLUMNS, rows);
  }

  private static TestTable right(int bytes, Random random) {
    int rows = bytes == SMALL ? RIGHT_ROWS / 10 : RIGHT_ROWS;
    return new TestTable(
        "u",
        COLUMNS,
        IntStream.range(0, rows)
            .mapToObj(key -> line(key, bytes / rows, "", "", random))
            .collect(Collectors.joining()));
  }

  /** A negative key stands for null. One text in a hundred has half of all the bytes. */
  private static String line(int key, int meanBytes, String start, String unread, Random random) {
    int length = random.nextInt(100) == 0 ? 50 * meanBytes : random.nextInt(meanBytes);
    return TestTable.line(
        Stream.of(
            key < 0 ? null : key,
            random.nextInt(100),
            start + random.nextInt(1000) + "x".repeat(length),
            unread));
  }
}
