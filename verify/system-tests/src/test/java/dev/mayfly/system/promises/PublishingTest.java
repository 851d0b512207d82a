package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.RefusedException;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** All or nothing: one manifest that names each partition once, or no manifest. */
class PublishingTest {
  @TempDir static Path folder;
  @AutoClose static HttpProxy storage;
  @AutoClose static TestCluster cluster;

  /** What the scheduler asks of storage between a job's last result and its success. */
  enum Step {
    CHECK_OUTPUT("GET .*/jobs/.*\\.txt"),
    FIND_VERSION("GET .*prefix=out.*"),
    WRITE_MANIFEST("PUT .*/out/.*manifest.*");

    private final String request;

    Step(String request) {
      this.request = request;
    }
  }

  enum Mishap {
    REFUSED,
    REPLY_LOST,
    CRASH_BEFORE,
    CRASH_AFTER
  }

  @BeforeAll
  static void start() throws IOException {
    storage = new HttpProxy();
    cluster = TestCluster.start(folder);
    storage.interceptStorage(cluster);
  }

  static Stream<Arguments> failures() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Mishap.values()).map(mishap -> Arguments.of(step, mishap)));
  }

  @ParameterizedTest
  @MethodSource("failures")
  void eachStepFailsOnce(Step step, Mishap mishap) throws Exception {
    Counting counting = Counting.of(folder, 3).holdingFrom(2);
    RunningJob job = cluster.submit(counting);
    boolean crashes = mishap == Mishap.CRASH_BEFORE || mishap == Mishap.CRASH_AFTER;
    var down = new CountDownLatch(crashes ? 1 : 0);
    Future<String> struck =
        storage.once(
            step.request,
            _ -> {
              down.await();
              return switch (mishap) {
                case REFUSED -> HttpProxy.Fate.REFUSE;
                case CRASH_BEFORE -> HttpProxy.Fate.LOSE_REQUEST;
                case REPLY_LOST, CRASH_AFTER -> HttpProxy.Fate.LOSE_REPLY;
              };
            });

    counting.release();
    Eventually.get("the step is reached", struck);
    if (crashes) {
      cluster.nodes().kill(TestCluster.SCHEDULER);
      down.countDown();
      cluster.nodes().start(TestCluster.SCHEDULER);
    }

    assertThat(job.awaitExact(counting).manifest()).contains("manifest-0000000001-");
    assertThat(job.audit().done("seal")).hasSize(1);
    assertThat(job.audit().results()).hasSize(3);
  }

  @Test
  void aManifestThatCannotBeWrittenIsTheReasonForWaiting() throws Exception {
    Counting counting = Counting.of(folder, 2);
    storage.follow(
        request ->
            request.matches(Step.WRITE_MANIFEST.request)
                ? HttpProxy.Fate.REFUSE
                : HttpProxy.Fate.PASS);
    RunningJob job = cluster.submit(counting);

    JobStatus waiting =
        job.await("it says why", status -> String.valueOf(status.waitingFor()).contains("403"));
    assertThat(waiting.state()).isEqualTo(JobState.PUBLISHING);
    assertThat(cluster.keys(waiting.output())).isEmpty();
    storage.follow(_ -> HttpProxy.Fate.PASS);

    job.awaitExact(counting);
  }

  @Test
  void aCancelJustBeforeTheSealWins() throws Exception {
    var cancelled = new CountDownLatch(1);
    Future<String> check = storage.once(Step.CHECK_OUTPUT.request, HttpProxy.holdUntil(cancelled));
    RunningJob job = cluster.submit(Counting.of(folder, 2));
    Eventually.get("the output is being checked", check);

    JobStatus status = cluster.client().api().cancel(job.id());
    cancelled.countDown();

    Eventually.until("its objects are gone", job::keys, List::isEmpty);
    assertThat(job.status().state()).isEqualTo(JobState.CANCELLED);
    assertThat(cluster.keys(status.output())).isEmpty();
  }

  @Test
  void aCancelJustAfterTheSealLoses() throws Exception {
    Counting counting = Counting.of(folder, 2);
    var refused = new CountDownLatch(1);
    Future<String> write = storage.once(Step.WRITE_MANIFEST.request, HttpProxy.holdUntil(refused));
    RunningJob job = cluster.submit(counting);
    Eventually.get("the manifest is being written", write);

    assertThatThrownBy(() -> cluster.client().api().cancel(job.id()))
        .isInstanceOf(RefusedException.class);
    refused.countDown();

    Eventually.until(
        "the job is cleaned up",
        () -> job.keys().equals(job.publishedKeys().stream().sorted().toList()));
    job.awaitExact(counting);
  }

  @Test
  void aDeadLeadersLateManifestDoesNotUndoAReplacement() throws Exception {
    Counting first = Counting.of(folder, 1);
    Counting second = Counting.of(folder, 2);
    var replaced = new CountDownLatch(1);
    Future<String> write = storage.once(Step.WRITE_MANIFEST.request, HttpProxy.holdUntil(replaced));
    RunningJob job = cluster.submit(first);
    Eventually.get("the manifest is being written", write);
    cluster.crashAndRestart(TestCluster.SCHEDULER);
    JobStatus old = job.awaitExact(first);
    byte[] manifest = cluster.store().get(old.manifest());
    RunningJob replacement = cluster.submit(second.submission(old.output()).replacing(true));
    replacement.awaitExact(second);
    // Gone, as after pruning, so that the late write can be seen to land.
    cluster.store().delete(List.of(old.manifest()));

    replaced.countDown();
    Eventually.until(
        "the late write lands", () -> cluster.store().head(old.manifest()).isPresent());

    assertThat(cluster.store().get(old.manifest())).isEqualTo(manifest);
    replacement.awaitExact(second);
  }
}
