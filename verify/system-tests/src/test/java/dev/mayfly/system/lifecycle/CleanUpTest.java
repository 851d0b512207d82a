package dev.mayfly.system.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.Nightly;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** However a job ends, only published output remains, and an idle cluster does nothing. */
class CleanUpTest {
  @TempDir Path folder;

  @Test
  void nothingLeaks() throws Exception {
    Nightly nightly = new Nightly("in", 4, 1000);
    try (HttpProxy storage = new HttpProxy();
        TestCluster cluster =
            TestCluster.start(folder, spec -> spec.lifetime(Duration.ofSeconds(8)))) {
      storage.interceptStorage(cluster);
      RunningJob cancelled = cancelMidway(cluster);
      RunningJob failed = failLate(cluster);
      cluster.client().api().cancel(failed.id());
      var crashed = new CountDownLatch(1);
      Eventually.until(
          "those are cleaned up", () -> cancelled.keys().isEmpty() && failed.keys().isEmpty());
      Future<String> deletion =
          storage.once(
              "DELETE .*|POST .*delete.*",
              _ -> {
                crashed.await();
                return HttpProxy.Fate.LOSE_REQUEST;
              });
      RunningJob succeeded = cluster.submit(nightly);
      Eventually.get("clean-up begins", deletion);
      cluster.crashAndRestart(TestCluster.SCHEDULER);
      crashed.countDown();

      for (RunningJob job : List.of(cancelled, failed, succeeded)) {
        job.awaitSwept();
      }

      String manifest = succeeded.awaitExact(nightly).manifest();
      assertThat(cluster.keys("out/")).containsExactly(manifest);
      assertThat(cluster.keys(Layout.ROOT + "jobs/"))
          .containsExactlyInAnyOrderElementsOf(succeeded.publishedKeys());
      assertSilent(cluster, storage);
    }
  }

  @Test
  void theUploadsOfAnAbandonedSubmitAreDeleted() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.schedulerOption("reservation", "3s"))) {
      var request = ReserveRequest.of("key", "hash", System.currentTimeMillis(), "out").build();
      RunningJob job = new RunningJob(cluster, cluster.client().api().reserve(request).id());
      String upload = Layout.jobFolder(job.id()) + Layout.uploadName("0".repeat(64));
      cluster.store().put(upload, new byte[1]);

      job.await("it is abandoned", status -> status.state() == JobState.ABANDONED);

      Eventually.until("its upload is gone", job::keys, List::isEmpty);
    }
  }

  @Test
  void aFailedJobsKeptWorkGoesWhenItsTimeIsOver() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.schedulerOption("keep-failed", "20s"))) {
      RunningJob job = failLate(cluster);
      assertThat(job.keys()).isNotEmpty();
      cluster.crashAndRestart(TestCluster.SCHEDULER);

      Eventually.until("its work is gone", job::keys, List::isEmpty);
      assertThat(job.status().canBeResumed()).isFalse();
    }
  }

  /** Its tasks are never released, so only the cancel can stop the workers. */
  private RunningJob cancelMidway(TestCluster cluster) throws Exception {
    Counting counting = Counting.of(folder, 4).withStoredState().holdingFrom(2);
    RunningJob job = cluster.submit(counting);
    job.awaitCheckpointAt(counting.middle(2));
    Command.run(cluster.folder(), "cancel", job.id()).assertSucceeded();
    Eventually.until("the workers stop", () -> cluster.platform().meter().running() == 0);
    assertThat(job.status().state()).isEqualTo(JobState.CANCELLED);
    return job;
  }

  /** The malformed file is the smallest, so others have been committed by the time it is read. */
  private static RunningJob failLate(TestCluster cluster) throws Exception {
    Nightly nightly = new Nightly("malformed", 8, 1000);
    cluster.store().put(nightly.clicksFile(8), "1,2,3,/a,many,5\n".getBytes(UTF_8));
    RunningJob job = cluster.submit(nightly);
    job.awaitFailure();
    assertThat(job.audit().results()).isNotEmpty();
    assertThat(job.status().canBeResumed()).isTrue();
    return job;
  }

  private static void assertSilent(TestCluster cluster, HttpProxy storage) throws Exception {
    Eventually.until("no worker runs", () -> cluster.platform().meter().running() == 0);
    Callable<List<Number>> activity =
        () ->
            List.of(
                cluster.platform().meter().billedSeconds(),
                storage.requests(),
                cluster.audit().entries().size());
    List<Number> before = activity.call();
    Thread.sleep(TestCluster.LEASE);
    assertThat(activity.call())
        .as("billed time, storage requests and log records")
        .isEqualTo(before);
  }
}
