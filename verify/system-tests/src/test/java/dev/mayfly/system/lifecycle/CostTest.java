package dev.mayfly.system.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.UserList.Trust;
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

  @Test
  void aDailyCapOutlivesItsLeaderAndStopsOnlyItsAnalyst() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder);
        MayflyClient ana =
            MayflyClient.connect(
                cluster.nodes().profile().withToken(cluster.nodes().addUser("ana", false)))) {
      Command.run(cluster.folder(), "spending", "--cap=1").assertFailedWith("--default");
      assertThatThrownBy(() -> cluster.client().api().setCap("anna", 1.0))
          .hasMessageContaining("no user");
      assertThatThrownBy(() -> cluster.client().api().setCap("ana", -1.0))
          .hasMessageContaining("zero dollars");
      Command.run(cluster.folder(), "spending", "ana", "--cap=0.0001").assertSucceeded();
      assertThatThrownBy(() -> ana.api().setCap("ana", null)).hasMessageContaining("administrator");
      cluster.crashAndRestart(TestCluster.SCHEDULER);

      Counting job = Counting.of(folder, 2).holdingFrom(0);
      assertThat(ana.await(ana.submit(job.submission("first")).id()).failure().message())
          .contains("daily spending cap of $0.0001");
      job.release();
      JobStatus other =
          cluster.client().await(cluster.client().submit(job.submission("other")).id());
      assertThat(other.failure()).isNull();
      assertThat(Command.run(cluster.folder(), "spending", "ana").assertSucceeded())
          .contains("ana: $0.00", "a cap of $0.0001");
      String token = cluster.nodes().addUser("bo", Trust.UNTRUSTED);
      try (MayflyClient untrusted =
          MayflyClient.connect(cluster.nodes().profile().withToken(token))) {
        assertThat(untrusted.api().spending().analysts()).isEmpty();
      }

      Command.run(cluster.folder(), "spending", "ana", "--remove-cap").assertSucceeded();
      assertThat(ana.await(ana.submit(job.submission("second")).id()).failure()).isNull();
    }
  }

  private static double gbSeconds(TestCluster cluster) throws IOException {
    return cluster.client().api().jobs().stream().mapToDouble(job -> job.cost().gbSeconds()).sum();
  }
}
