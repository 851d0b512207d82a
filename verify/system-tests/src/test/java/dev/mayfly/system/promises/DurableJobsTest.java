package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Remedies;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
        Remedies.ON,
        nodes -> {
          nodes.kill(TestCluster.SCHEDULER);
          nodes.start(TestCluster.SCHEDULER);
        });
  }

  @Test
  void theLeaderOfThreeIsKilled() throws Exception {
    survives(3, Remedies.ON, nodes -> nodes.kill(nodes.leader()));
  }

  @Test
  void theLeaderOfThreeIsKilledAndNoTaskRestarts() throws Exception {
    JobStatus status = survives(3, Remedies.OFF, nodes -> nodes.kill(nodes.leader()));

    assertThat(status.counts().lost()).isZero();
    assertThat(status.counts().grants()).isEqualTo(TASKS);
  }

  @Test
  void allThreeAreKilledAndRestartTogether() throws Exception {
    survives(
        3,
        Remedies.ON,
        nodes -> {
          for (String member : TestCluster.MEMBERS) {
            nodes.kill(member);
          }
          for (String member : TestCluster.MEMBERS) {
            nodes.start(member);
          }
        });
  }

  @Test
  void theLeaderIsKilledJustAfterItAcknowledges() throws Exception {
    Counting counting = Counting.of(folder, TASKS).holdingFrom(0);
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.schedulers(3))) {
      String leader = cluster.nodes().leader();

      RunningJob job = cluster.submit(counting);
      cluster.nodes().kill(leader);
      counting.release();

      job.awaitExact(counting);
      assertThat(cluster.nodes().leader()).isNotEqualTo(leader);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLeaseWhoseWorkerDiedWithTheLeaderEnds(Remedies remedies) throws Exception {
    Counting counting = Counting.of(folder, 2).holdingFrom(0);
    try (TestCluster cluster =
        TestCluster.start(folder, remedies.andThen(spec -> spec.schedulers(3)))) {
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(2);

      // Frozen first, so that it cannot reach the next leader between the two deaths.
      String leader = cluster.nodes().leader();
      long pid = counting.pid(0);
      cluster.signalWorker(pid, "STOP");
      cluster.nodes().kill(leader);
      cluster.signalWorker(pid, "KILL");
      counting.release();

      job.awaitExact(counting);
      Audit.Entry grant =
          job.audit().done("grant").stream()
              .filter(each -> each.task() == 0)
              .findFirst()
              .orElseThrow();
      assertThat(job.audit().endings(grant.token()))
          .singleElement()
          .isIn(remedies.endingsOfSilence());
      job.assertRuns(counting, 1, 1);
      if (remedies == Remedies.OFF) {
        assertThat(job.audit().endings()).containsExactly("EXPIRED");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPausedLeaderWakesAndChangesNothing(Remedies remedies) throws Exception {
    Counting counting = Counting.of(folder, 2).holdingFrom(0);
    try (TestCluster cluster =
        TestCluster.start(folder, remedies.andThen(spec -> spec.schedulers(3)))) {
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(2);
      String old = cluster.nodes().leader();
      cluster.nodes().pause(old);
      // This waits in the paused leader's socket. So do heartbeats, long overdue when it wakes.
      HttpRequest.Builder cancel =
          cluster
              .request(old, "/v1/jobs/" + job.id() + "/cancel")
              .POST(HttpRequest.BodyPublishers.noBody());
      var stale = new FutureTask<>(() -> TestCluster.send(cancel));
      Thread.startVirtualThread(stale);
      counting.gates().open(counting.middle(0));
      job.awaitFinished(1);
      Thread.sleep(TestCluster.LEASE);
      long applied = cluster.leaderStatus().appliedIndex();

      cluster.nodes().resume(old);
      assertThat(stale.get().statusCode()).isIn(307, 503);
      Eventually.until("it has caught up", () -> cluster.member(old).appliedIndex() >= applied);
      counting.release();

      JobStatus status = job.awaitExact(counting);
      assertThat(job.audit().results()).hasSize(2);
      if (remedies == Remedies.OFF) {
        assertThat(status.counts().grants()).isEqualTo(2);
        assertThat(job.audit().endings()).isEmpty();
      }
    }
  }

  /** Crashes with some tasks committed, and the rest halfway. */
  private JobStatus survives(int members, Remedies remedies, Crash crash) throws Exception {
    Counting counting = Counting.of(folder, TASKS).holdingFrom(COMMITTED);
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            remedies.andThen(spec -> spec.schedulers(members).workers(TASKS - COMMITTED)))) {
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
        job.assertRuns(counting, task, 1);
      }
      assertThat(job.audit().results()).hasSize(TASKS);
      return status;
    }
  }
}
