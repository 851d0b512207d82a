package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An acknowledged job survives its schedulers, and no committed task runs again. */
@Execution(ExecutionMode.CONCURRENT)
class DurableJobsTest {
  private static final int TASKS = 8;
  private static final int COMMITTED = 5;

  @TempDir Path folder;

  private interface Crash {
    void strike(LocalCluster nodes) throws Exception;
  }

  @Test
  void theOnlySchedulerIsKilled() throws Exception {
    survives(
        1,
        nodes -> {
          nodes.kill(TestCluster.SCHEDULER);
          nodes.start(TestCluster.SCHEDULER);
        });
  }

  @Test
  void theLeaderOfThreeIsKilledAndNoTaskRestarts() throws Exception {
    JobStatus status = survives(3, nodes -> nodes.kill(nodes.leader()));

    assertThat(status.counts().lost()).isZero();
    assertThat(status.counts().grants()).isEqualTo(TASKS);
  }

  @Test
  void allThreeAreKilledAndRestartTogether() throws Exception {
    survives(
        3,
        nodes -> {
          for (String member : TestCluster.MEMBERS) {
            nodes.kill(member);
          }
          for (String member : TestCluster.MEMBERS) {
            nodes.start(member);
          }
        });
  }

  /** Crashes with some tasks committed, and the rest halfway. */
  private JobStatus survives(int members, Crash crash) throws Exception {
    Counting counting = Counting.of(folder, TASKS).holdingFrom(COMMITTED);
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.schedulers(members).workers(TASKS - COMMITTED))) {
      RunningJob job = cluster.submit(counting);
      job.awaitFinished(COMMITTED);
      counting.awaitHeld(TASKS - COMMITTED);
      long term = cluster.leaderStatus().term();

      crash.strike(cluster.nodes());
      assertThat(cluster.leaderStatus().term()).isGreaterThan(term);
      assertThat(job.status().stages().getFirst().finished()).isEqualTo(COMMITTED);
      counting.release();

      JobStatus status = job.awaitExact(counting);
      for (int task = 0; task < COMMITTED; task++) {
        assertThat(counting.starts(task)).as("runs of committed task %d", task).hasSize(1);
      }
      assertThat(job.audit().results()).hasSize(TASKS);
      return status;
    }
  }
}
