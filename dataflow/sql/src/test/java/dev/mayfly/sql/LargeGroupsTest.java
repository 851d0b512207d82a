package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.reference.RandomTables;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Partitions, frames and groups that are many times a worker's memory, under faults. */
final class LargeGroupsTest {
  private static final int ROWS = 30_000;
  private static final int QUERIES = Integer.getInteger("mayfly.largeQueries", 12);

  private static Engines engines;

  @BeforeAll
  static void load() throws Exception {
    Random random = new Random(1);
    engines =
        new Engines(
            List.of(RandomTables.table("t", ROWS, random), RandomTables.table("e", 0, random)),
            new JobTester().withHeap(1 << 20));
  }

  @AfterAll
  static void close() throws Exception {
    engines.close();
  }

  static Stream<String> queries() {
    return Stream.concat(
        """
        SELECT id, min(id) OVER w, max(id % 20000) OVER w, sum(id) OVER w FROM (SELECT row_number() OVER (ORDER BY k) AS id FROM t) a WINDOW w AS (ORDER BY id ROWS 25000 PRECEDING)
        SELECT at_time, count(*) OVER (), lead(at_time, 20000) OVER (ORDER BY at_time) FROM t
        SELECT b, median(epoch(at_time)), string_agg(s, ',' ORDER BY at_time, s), count(DISTINCT at_time) FROM t GROUP BY ROLLUP (b)
        SELECT b, count(DISTINCT id % 9000 - 4500), count(DISTINCT id * 65536), count(*) FROM (SELECT b, row_number() OVER (ORDER BY b) AS id FROM t) a GROUP BY b
        SELECT id % 300, count(DISTINCT (id * 7 + x) % 65000) FROM (SELECT row_number() OVER (ORDER BY k) AS id FROM t) a, (VALUES (0), (1), (2), (3), (4), (5), (6), (700)) v (x) GROUP BY 1
        """
            .lines(),
        IntStream.range(0, QUERIES).mapToObj(seed -> new RandomAnalytics(seed, true).query()));
  }

  @ParameterizedTest
  @MethodSource("queries")
  void agreesWithDuckDb(String query) throws Exception {
    JobOutput output =
        engines.assertAnswer(
            query,
            engines.duck.query(RandomAnalytics.forDuckDb(query)),
            false,
            new Tuning(500_000, 2),
            query.hashCode());
    assertThat(output.faults().resumes()).isPositive();
  }

  @Test
  void anApproximateCountIsCloseAndTheSameOnEveryRun() throws Exception {
    String query =
        "SELECT approx_count_distinct(at_time), count(DISTINCT at_time) FROM t GROUP BY ROLLUP (k)";
    List<String> lines = engines.lines(query).stream().sorted().toList();
    assertThat(lines).hasSize(12);
    for (String line : lines) {
      String[] counts = line.split(",", 2);
      assertThat(Long.parseLong(counts[0]))
          .isCloseTo(Long.parseLong(counts[1]), withinPercentage(5));
    }
    assertThat(engines.run(engines.compile(query), new Tuning(100_000, 3), 2).lines())
        .containsExactlyInAnyOrderElementsOf(lines);
  }

  @Test
  void aSlidingSumForgetsWhatHasLeftItsFrame() throws Exception {
    assertThat(
            engines.lines(
                """
                SELECT sum(CAST(x AS DOUBLE)) OVER (ORDER BY i ROWS 1 PRECEDING)
                FROM (VALUES (1, 'inf'), (2, '-inf'), (3, '1e300'), (4, '0.1'), (5, '0.25'), (6, NULL), (7, NULL)) AS v (i, x)
                ORDER BY i
                """))
        .containsExactly("Infinity", "NaN", "-Infinity", "1.0E300", "0.35", "0.25", "");
  }

  @Test
  void decimalsThatDifferOnlyInTheirHighWordsAreCountedApart() throws Exception {
    String query =
        "SELECT approx_count_distinct(CAST(id % 5000 AS DECIMAL(4,0)) * 18446744073709551616) FROM"
            + " (SELECT row_number() OVER (ORDER BY k) AS id FROM t) a";
    assertThat(Long.parseLong(engines.lines(query).getFirst()))
        .isCloseTo(5000, withinPercentage(5));
  }
}
