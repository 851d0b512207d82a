package dev.mayfly.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Users;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.SchedulerPorts;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An operator repairs the group of schedulers while a job runs. */
@Execution(ExecutionMode.CONCURRENT)
class MemberTest {
  private static final String LOST = "scheduler-3";

  @TempDir Path folder;

  @Test
  void anOverrideLetsARestartedMemberGoOnWithoutALostOne() throws Exception {
    Counting counting = Counting.of(folder, 4).holdingFrom(2);
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3))) {
      RunningJob job = cluster.submit(counting);
      job.awaitFinished(2);
      cluster.nodes().kill(LOST);
      cluster.crashAndRestart("scheduler-2");
      Eventually.until(
          "it waits for the lost member",
          () -> String.valueOf(cluster.member("scheduler-2").waitingFor()).contains(LOST));
      Eventually.until("nobody leads", () -> !cluster.member("scheduler-1").leader());

      Command.run(cluster.folder(), "member", "override", "scheduler-2").assertSucceeded();
      counting.release();

      job.awaitExact(counting);
      assertThat(job.audit().results()).hasSize(4);
    }
  }

  @Test
  void aReplacementWithAnEmptyDiskCatchesUpAndMakesTheMajority() throws Exception {
    Counting counting = Counting.of(folder, 4).holdingFrom(2);
    try (TestCluster cluster =
        TestCluster.start(
            folder, spec -> spec.schedulers(3).schedulerOption("snapshot-entries", "3"))) {
      RunningJob job = cluster.submit(counting);
      job.awaitFinished(2);
      SchedulerPorts old = SchedulerPorts.of(cluster, LOST);
      // A port of the cluster's own block that only a larger store would use.
      var moved =
          new SchedulerPorts(
              cluster.nodes().url("storage-1").getPort() + 1, old.workers(), old.api());
      cluster.nodes().kill(LOST);

      Command.run(cluster.folder(), "member", "replace", LOST, "127.0.0.1:" + moved.raft())
          .assertSucceeded();
      Process replacement = startReplacement(cluster, moved);
      try {
        long applied = cluster.leaderStatus().appliedIndex();
        Eventually.until("it has caught up", () -> cluster.member(LOST).appliedIndex() >= applied);
        cluster.nodes().kill(cluster.nodes().leader());
        counting.release();

        job.awaitExact(counting);
        assertThat(counting.starts(0)).hasSize(1);
      } finally {
        replacement.destroyForcibly().waitFor();
      }
    }
  }

  private Process startReplacement(TestCluster cluster, SchedulerPorts ports) throws IOException {
    return Command.start(
        cluster.folder(),
        folder.resolve("replacement"),
        "scheduler",
        "--id=" + LOST,
        "--dir=" + cluster.folder().resolve("new-disk"),
        "--users=" + cluster.folder().resolve(Users.FILE),
        "--platform=" + cluster.nodes().url("platform"),
        SchedulerPorts.of(cluster, "scheduler-1").option("scheduler-1"),
        SchedulerPorts.of(cluster, "scheduler-2").option("scheduler-2"),
        ports.option(LOST));
  }
}
