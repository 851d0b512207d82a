package dev.mayfly.system.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mayfly.platform.admin.Meter;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What jobs cost, and the limits that stop them. */
class CostTest {
  @TempDir Path folder;

  @Test
  void jobsThatAreStoppedByTheirLimitsCostWhatThePlatformBilled() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.schedulerOption("default-deadline", "8s"))) {
      Counting endless = Counting.of(folder, 2).holdingFrom(0);
      String late = cluster.client().submit(endless.submission("late")).id();
      String dear =
          cluster
              .client()
              .submit(endless.submission("dear").limitedTo(new JobLimits(600_000L, 0.0002, 3)))
              .id();

      assertThat(cluster.client().await(late).failure().message()).contains("deadline of 8 s");
      assertThat(cluster.client().await(dear).failure().message())
          .contains("cost limit of $0.0002");
      assertThat(Command.run(cluster.folder(), "status", dear).assertSucceeded())
          .contains("deadline 10 min 00 s, cost $0.0002, priority 3", "workers starting and idle");
      Eventually.until(
          "the jobs have been billed for every invocation",
          () -> {
            Meter meter = cluster.platform().meter();
            return meter.running() == 0 && gbSeconds(cluster) > 0.98 * meter.gbSeconds();
          });
      // The scheduler also counts the time that a call's answer takes to return.
      assertThat(gbSeconds(cluster))
          .isCloseTo(cluster.platform().meter().gbSeconds(), withinPercentage(15));
    }
  }

  private static double gbSeconds(TestCluster cluster) throws IOException {
    return cluster.client().api().jobs().stream().mapToDouble(job -> job.cost().gbSeconds()).sum();
  }
}
