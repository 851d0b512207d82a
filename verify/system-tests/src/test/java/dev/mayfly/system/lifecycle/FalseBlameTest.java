package dev.mayfly.system.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A task does not pay for what the platform does to it. */
@Execution(ExecutionMode.CONCURRENT)
class FalseBlameTest {
  @TempDir Path folder;

  @Test
  void aQuotaAndInvocationsThatNeverStartCostNoBudget() throws Exception {
    Counting counting = Counting.of(folder, 1500);
    try (TestCluster cluster =
        TestCluster.countingAttempts(
            folder, spec -> spec.workers(6).schedulerOption("slots", "150"))) {
      for (int i = 0; i < 3; i++) {
        cluster.platform().inject(Injection.any(FaultKind.DROP).lasting(Duration.ofSeconds(5)));
      }

      RunningJob job = cluster.submit(counting);

      assertThat(job.awaitExact(counting).counts().grants()).isEqualTo(1500);
      assertThat(job.audit().endings()).isEmpty();
      assertThat(cluster.platform().meter().throttles()).isPositive();
      assertThat(cluster.platform().faults().count(FaultKind.DROP)).isEqualTo(3);
    }
  }

  @Test
  void aTaskOfTwentyLifetimesSucceeds() throws Exception {
    Counting counting = Counting.of(folder, 1).lasting(Duration.ofSeconds(48));
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.lifetime(Duration.ofSeconds(3)))) {
      assertThat(cluster.runExactly(counting).counts().resumes()).isGreaterThanOrEqualTo(20);
    }
  }

  @Test
  void manyTasksSucceedWithOneAttemptInTwentyKilled() throws Exception {
    Counting counting = Counting.of(folder, 600).lasting(Duration.ofMillis(150));
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.workers(8))) {
      cluster
          .platform()
          .changeProfile(
              Map.of("faults", Map.of("kill", 5), "faultsPer", "attempt", "faultWindow", "100ms"));

      assertThat(cluster.runExactly(counting).counts().lost()).isGreaterThanOrEqualTo(15);
    }
  }

  /** In a job of 15,000 tasks at 5% kills, some task is this unlucky. */
  @Test
  void aTaskThatIsKilledSixTimesInARowSucceeds() throws Exception {
    Counting counting = Counting.of(folder, 1).holdingFrom(0);
    try (TestCluster cluster = TestCluster.countingAttempts(folder)) {
      RunningJob job = cluster.submit(counting);

      for (int kill = 1; kill <= 6; kill++) {
        int attempts = kill;
        Eventually.until("the task runs", () -> counting.starts(0).size() == attempts);
        cluster.signalWorker(counting.pid(0), "KILL");
      }
      counting.release();

      assertThat(job.awaitExact(counting).counts().lost()).isEqualTo(6);
    }
  }
}
