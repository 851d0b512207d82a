package dev.mayfly.operators.planner.estimates;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.operators.exchange.Buckets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the left side of the benchmark's large join is read, with and without its hot keys. */
final class LevelsTest {
  private static final double BYTES_PER_ROW = 5.3;
  private static final Levels.Readers JOIN =
      new Levels.Readers(0, false, 1.6e9, new Levels.Table(260e6, 50e6));

  @ParameterizedTest(name = "{1} GB in {2} segments on {0} workers, store {3} GB/s")
  @CsvSource({
    "256, 7, 400, Infinity, false",
    "256, 7, 1000, Infinity, false",
    "256, 7, 1000, 2.7, false",
    "256, 44, 1000, Infinity, false",
    "256, 44, 1000, 2.7, false",
    "3000, 290, 12000, Infinity, true"
  })
  void rowsAreMergedOnlyWhereRequestsWouldTakeFarLonger(
      int slots, double gigabytes, int segments, double storeRate, boolean merges) {
    double rows = gigabytes * 1e9 / BYTES_PER_ROW;
    Levels.Load load = new Levels.Load(segments, segments, 256, gigabytes * 1e9, rows, rows, false);

    Levels.Step step =
        new Levels(Costs.CLOUD, slots, 100 << 20, storeRate * 1e9).next(load, JOIN, Buckets.MOST);

    assertThat(step.buckets() > 0).as("%s", step).isEqualTo(merges);
    assertThat(step.ranges() * step.groups()).isBetween(slots / 4, slots);
  }
}
