package dev.mayfly.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExamplesTest {
  @Test
  void theNightlyJobTotalsEachAccountByDay() throws Exception {
    JobTester tester =
        new JobTester()
            .put("clicks/a.csv", "0,1,9,/a,100,5\n86399999,1,9,/b,50,5\n86400000,1,9,/a,1,5\n")
            .put("clicks/b.csv", "5,2,9,/a,7,5\n5,3,9,/unbilled,7,5\n")
            .put("billing/a.csv", "1,pro,eu,0.0025\n2,free,eu,1.5000\n");
    assertThat(
            tester
                .withFaults(1)
                .run(new NightlyJob(), "clicks/", "billing/", "header=false")
                .lines())
        .containsExactlyInAnyOrder("1,0,2,150,0.3750", "1,1,1,1,0.0025", "2,0,1,7,10.5000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"save=changes", "save=whole"})
  void theLongAggregationResumesExactly(String save) throws Exception {
    int events = 3_000_000;
    long[] totals = new long[LongAggregation.BUCKETS];
    long[] digests = new long[LongAggregation.BUCKETS];
    for (long position = 0; position < events; position++) {
      LongAggregation.Event event =
          LongAggregation.Event.at(5, position, LongAggregation.KEYS_PER_MB);
      totals[event.key() % totals.length] += event.amount();
      digests[event.key() % totals.length] += event.amount() * event.key();
    }

    JobOutput output =
        new JobTester()
            .withFaults(1)
            .run(new LongAggregation(), "state-mb=1", "events=" + events, "seed=5", save);

    assertThat(output.faults().resumes()).isGreaterThan(2);
    assertThat(output.sortedLines())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, totals.length)
                .mapToObj(bucket -> "0," + bucket + "," + totals[bucket] + "," + digests[bucket])
                .toList());
  }
}
