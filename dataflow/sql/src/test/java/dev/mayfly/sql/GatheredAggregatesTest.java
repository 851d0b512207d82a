package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.reference.TestTable;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Moments, bits, extremes and histograms against DuckDB, with restores and splits. */
class GatheredAggregatesTest {
  private static final String SHARED =
      """
      SELECT k, count(DISTINCT n), round(corr(n, d), 6), round(covar_samp(n, d), 4),
        round(regr_intercept(n, d), 6), round(kurtosis(d), 6),
      """;

  @Test
  void theyAgreeWhereverATaskIsCut() throws Exception {
    Random random = new Random(1);
    String csv =
        IntStream.range(0, 30_000)
            .mapToObj(
                row ->
                    TestTable.line(
                        Stream.of(
                            row % 7,
                            row % 11 == 0 ? null : 64 + random.nextInt(9) * (row % 7 + 1),
                            random.nextInt(1_000_000) / 64.0)))
            .collect(Collectors.joining());
    try (Engines engines =
        new Engines(List.of(new TestTable("t", "k INTEGER, n BIGINT, d DOUBLE", csv)))) {
      var expected =
          engines.duck.query(
              SHARED
                  + """
                  bit_and(n), bit_or(n), max(d, 40)[40], min_by(d * 2, d, 3)[2], count(*) FILTER (n = 64),
                  sum(n // nullif(n - 64, 0)), count(DISTINCT coalesce(n, 0)) FROM t GROUP BY k
                  """);
      int resumes = 0;
      for (int seed = 0; seed < 3; seed++) {
        resumes +=
            engines
                .assertAnswer(
                    SHARED
                        + """
                        bitwise_and_agg(n), bitwise_or_agg(n), max(d, 40)[40], min_by(d * 2, d, 3)[2], histogram(n)[64],
                        sum(try(n / (n - 64))),
                        count(DISTINCT if(d > 7000, MAP(ARRAY[1, 2], ARRAY[n, 0]), MAP(ARRAY[2, 1], ARRAY[0, n])))
                        FROM t GROUP BY k
                        """,
                    expected,
                    false,
                    new Tuning(64 << 10, 3),
                    seed)
                .faults()
                .resumes();
      }
      assertThat(resumes).isPositive();
    }
  }
}
