package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.mayfly.api.plan.Output;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lookup for each element of an array does not decode the whole array again. */
final class LongValuesTest {
  private static final int ELEMENTS = 60_000;

  /** Each query counts the elements for which its lookup is right. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "count_if(a[i] = x AND element_at(a, i - cardinality(a) - 1) = x) FROM t, UNNEST(a) WITH"
            + " ORDINALITY u (x, i)",
        "count_if(m[x] = -x AND element_at(m, -1 - x) IS NULL) FROM t, UNNEST(a) u (x)",
        "count_if(array_position(a, x) = i AND NOT contains(a, -1 - x)) FROM t, UNNEST(a) WITH"
            + " ORDINALITY u (x, i)",
        "count_if(contains(r[1], x) AND contains(r[1], -1 - x) IS NULL) FROM t, UNNEST(a) u (x)",
        "count_if(x BETWEEN array_min(a) AND array_max(a)) FROM t, UNNEST(a) u (x)",
        "count_if(array_sort(map_keys(m))[i] = x) FROM t, UNNEST(a) WITH ORDINALITY u (x, i)",
        "count_if(x <= reduce(a, 0, (s, y) -> s + y, s -> s)) FROM t, UNNEST(a) u (x)",
        "count_if(x < 0 OR length(array_join(a, ',')) > i) FROM t, UNNEST(a) WITH ORDINALITY u (x,"
            + " i)",
        "sum(cardinality(filter(a, x -> x <= array_max(a)))) FROM t",
        "sum(cardinality(filter(a, x -> x <= if(x % 2 = 0, x, array_max(a))))) FROM t",
        "count_if(x <= coalesce(nullif(x, 1), array_max(a))) FROM t, UNNEST(a) u (x)",
        "sum(cardinality(filter(a, x -> a[x % cardinality(a) + 1] = x))) FROM t",
        "sum(reduce(a, 0, (s, x) -> s + if(m[x] = -x, 1, 0), s -> s)) FROM t"
      })
  void longArraysCostAboutAsMuchAsShortOnes(String select) throws IOException {
    long shortOnes = processorNanos(select, 100);
    assertThat(processorNanos(select, ELEMENTS / 2)).isLessThan(5 * shortOnes);
  }

  @Test
  void soShouldAFunctionThatAlsoReadsTheElement() throws IOException {
    String select = "count_if(contains(a || x, x)) FROM t, UNNEST(a) u (x)";
    long shortOnes = processorNanos(select, 20);
    long longOnes = processorNanos(select, 6000);

    KnownBug.shows(
        "element-of-a-long-array-costs-its-length",
        "time for long arrays",
        () -> assertThat(longOnes).as("time for long arrays").isLessThan(2 * shortOnes));
  }

  @Test
  void soShouldASubscriptAfterAJoin() throws IOException {
    var _ = bytesAllocatedByAJoin(20);
    long shortOnes = bytesAllocatedByAJoin(20);
    long longOnes = bytesAllocatedByAJoin(2000);

    KnownBug.shows(
        "element-of-a-long-array-costs-its-length",
        "bytes for long arrays",
        () -> assertThat(longOnes).as("bytes for long arrays").isLessThan(2 * shortOnes));
  }

  private static long bytesAllocatedByAJoin(int length) throws IOException {
    String query =
        """
        WITH numbers AS (SELECT n FROM UNNEST(sequence(0, 3999)) v (n)),
          t AS (SELECT array_agg(n) AS a FROM numbers GROUP BY n - n %% %d)
        SELECT count(a[n %% 20 + 1]) FROM numbers LEFT JOIN (SELECT a, x FROM t, UNNEST(a) u (x)) ON n = x
        """
            .formatted(length);
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    var output = new Output(Sql.compile(query), "csv");
    long start = threads.getCurrentThreadAllocatedBytes();
    assertThat(new JobTester().run(output).sortedLines()).containsExactly("4000");
    return threads.getCurrentThreadAllocatedBytes() - start;
  }

  private static long processorNanos(String select, int length) throws IOException {
    String query =
        """
        WITH numbers AS (SELECT 100 * p + q AS n FROM UNNEST(sequence(0, %d)) v (p), UNNEST(sequence(0, 99)) w (q)),
          g AS (SELECT array_agg(n ORDER BY n) AS a, map_agg(n, -n) AS m FROM numbers GROUP BY n - n %% %d),
          t AS (SELECT DISTINCT a, m, ROW(a || ARRAY[CAST(NULL AS BIGINT)], 1) AS r FROM g)
        SELECT %s
        """
            .formatted(ELEMENTS / 100 - 1, length, select);
    var clock = ManagementFactory.getThreadMXBean();
    var output = new Output(Sql.compile(query), "csv");
    long start = clock.getCurrentThreadCpuTime();
    assertThat(new JobTester().run(output).sortedLines()).containsExactly("" + ELEMENTS);
    return clock.getCurrentThreadCpuTime() - start;
  }

  @Test
  void aBatchMayMakeMoreTextThanFitsAtOnce() throws IOException {
    String query =
        """
        SELECT length(min(s)), length(max(s)), count(s), sum(n)
        FROM (SELECT n, rpad('' || n, 4000000 + n, repeat('x', 100000)) AS s FROM UNNEST(sequence(1, 80)) AS t (n))
        """;
    assertThat(
            new JobTester().withFaults(1).run(new Output(Sql.compile(query), "csv")).sortedLines())
        .containsExactly("4000010,4000009,80,3240");
  }
}
