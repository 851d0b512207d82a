package dev.mayfly.system.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.Remedies;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.WorkerProxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Trouble that is not a worker's own never costs it its lease. */
@Execution(ExecutionMode.CONCURRENT)
class HealthyLeasesTest {
  private static final Duration TWO_TERMS = TestCluster.LEASE.multipliedBy(2);

  @TempDir Path folder;

  @Test
  void theSchedulerStandsStillForTwoTerms() throws Exception {
    try (TestCluster cluster = TestCluster.countingAttempts(folder)) {
      pauseForTwoTerms(cluster, List.of(TestCluster.SCHEDULER));
    }
  }

  @Test
  void theLogStandsStillForTwoTerms() throws Exception {
    try (TestCluster cluster = TestCluster.countingAttempts(folder, spec -> spec.schedulers(3))) {
      String leader = cluster.nodes().leader();
      pauseForTwoTerms(
          cluster, TestCluster.MEMBERS.stream().filter(name -> !name.equals(leader)).toList());
    }
  }

  private void pauseForTwoTerms(TestCluster cluster, List<String> members) throws Exception {
    Counting counting = Counting.of(folder, 3).holdingFrom(0);
    RunningJob job = cluster.submit(counting);
    counting.awaitHeld(3);

    for (String member : members) {
      cluster.nodes().pause(member);
    }
    counting.gates().open(counting.middle(0));
    Thread.sleep(TWO_TERMS);
    assertThat(job.audit().results()).as("results during the pause").isEmpty();
    for (String member : members) {
      cluster.nodes().resume(member);
    }
    job.awaitFinished(1);
    Thread.sleep(TestCluster.LEASE);

    finishesWithoutRestarts(job, counting);
  }

  @Test
  void anUploadTakesTwoTerms() throws Exception {
    Counting counting = Counting.of(folder, 1);
    var through = new CountDownLatch(1);
    try (HttpProxy storage = new HttpProxy();
        TestCluster cluster = TestCluster.countingAttempts(folder)) {
      storage.interceptStorage(cluster);
      storage.follow(
          request ->
              request.endsWith(".txt")
                  ? HttpProxy.holdUntil(through).decide(request)
                  : HttpProxy.Fate.PASS);
      RunningJob job = cluster.submit(counting);
      Eventually.until("the task runs", () -> !counting.starts(0).isEmpty());

      Thread.sleep(TWO_TERMS);
      assertThat(job.audit().results()).isEmpty();
      through.countDown();

      finishesWithoutRestarts(job, counting);
    }
  }

  @Test
  void oneConnectionBecomesABlackHole() throws Exception {
    Counting counting = Counting.of(folder, 1).holdingFrom(0);
    try (WorkerProxy proxy = new WorkerProxy();
        TestCluster cluster =
            proxy.startCluster(folder, Remedies.OFF.andThen(spec -> spec.workers(1)))) {
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(1);
      int hole = proxy.connections();

      proxy.fromWorkers((connection, _) -> connection != hole);
      proxy.toWorkers((connection, _) -> connection != hole);
      Thread.sleep(TWO_TERMS);

      assertThat(proxy.connections()).isGreaterThan(hole);
      finishesWithoutRestarts(job, counting);
    }
  }

  @Test
  void aStormOfWorkersDialsInAndIsCutAtOnce() throws Exception {
    int workers = Math.clamp(3L * Runtime.getRuntime().availableProcessors(), 16, 64);
    Counting counting = Counting.of(folder, workers).holdingFrom(0);
    try (TestCluster cluster =
        TestCluster.countingAttempts(
            folder,
            spec ->
                spec.workers(workers)
                    .platformOption("start-rate", "instant")
                    .schedulerOption("heartbeat", "1s")
                    .schedulerOption("lease", "10s"))) {
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(workers);

      Injection cut = Injection.all(FaultKind.CUT_RESET).lasting(Duration.ofMillis(500));
      assertThat(cluster.platform().inject(cut)).hasSize(workers);
      Eventually.until(
          "all have redialled",
          () -> cluster.metric("mayfly_dial_backs_total{result=\"redial\"}") >= workers);

      finishesWithoutRestarts(job, counting);
    }
  }

  private static void finishesWithoutRestarts(RunningJob job, Counting counting) throws Exception {
    counting.release();
    JobStatus status = job.awaitExact(counting);
    assertThat(job.audit().endings()).isEmpty();
    assertThat(status.counts().grants()).isEqualTo(counting.tasks());
  }
}
