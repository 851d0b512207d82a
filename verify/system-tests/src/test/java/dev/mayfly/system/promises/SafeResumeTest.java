package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.WorkerProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Wherever a worker dies while it saves, position, state and output move together. */
class SafeResumeTest {
  @TempDir static Path folder;
  @AutoClose static HttpProxy storage;
  @AutoClose static WorkerProxy control;
  @AutoClose static TestCluster cluster;

  private final CompletableFuture<Void> killed = new CompletableFuture<>();

  enum Gap {
    BEFORE_OUTPUT_IS_STORED,
    BEFORE_STATE_IS_STORED,
    BEFORE_THE_RECORD_ARRIVES,
    /** The record races the platform's report of the death, so either may win. */
    AS_THE_RECORD_ARRIVES,
    BEFORE_THE_REPLY_ARRIVES
  }

  @BeforeAll
  static void start() throws IOException {
    storage = new HttpProxy();
    control = new WorkerProxy();
    cluster = control.startCluster(folder, _ -> {});
    storage.interceptStorage(cluster);
  }

  @ParameterizedTest
  @EnumSource
  void deathDuringACheckpoint(Gap gap) throws Exception {
    Counting counting = Counting.of(folder, 1).withStoredState().holdingFrom(0);

    RunningJob job = killIn(gap, counting);
    Eventually.until("the task runs again", () -> counting.starts(0).size() > 1);
    counting.release();

    job.awaitExact(counting);
    boolean saved = firstAttemptCounted(job, gap);
    assertThat(counting.starts(0).get(1).position()).isEqualTo(saved ? counting.middle(0) : 0);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BEFORE_STATE_IS_STORED")
  void deathDuringTheLastCommit(Gap gap) throws Exception {
    Counting counting = Counting.of(folder, 1);

    RunningJob job = killIn(gap, counting);

    job.awaitExact(counting);
    assertThat(job.audit().results()).hasSize(1);
    job.assertRuns(counting, 0, firstAttemptCounted(job, gap) ? 1 : 2);
  }

  private RunningJob killIn(Gap gap, Counting counting) throws Exception {
    switch (gap) {
      case BEFORE_OUTPUT_IS_STORED, BEFORE_STATE_IS_STORED -> {
        String upload = gap == Gap.BEFORE_OUTPUT_IS_STORED ? "PUT .*\\.txt" : "PUT .*\\.state";
        storage.follow(
            request ->
                request.matches(upload) && killOnce(counting)
                    ? HttpProxy.Fate.LOSE_REQUEST
                    : HttpProxy.Fate.PASS);
      }
      case BEFORE_THE_RECORD_ARRIVES, AS_THE_RECORD_ARRIVES ->
          control.fromWorkers(
              (_, message) ->
                  !(message.hasCommit() && killOnce(counting)) || gap == Gap.AS_THE_RECORD_ARRIVES);
      case BEFORE_THE_REPLY_ARRIVES ->
          control.toWorkers((_, message) -> !(message.hasCommitted() && killOnce(counting)));
    }
    RunningJob job = cluster.submit(counting);
    Eventually.get("the worker is killed", killed);
    return job;
  }

  private boolean killOnce(Counting counting) throws Exception {
    boolean first = killed.complete(null);
    if (first) {
      cluster.signalWorker(counting.pid(0), "KILL");
    }
    return first;
  }

  private static boolean firstAttemptCounted(RunningJob job, Gap gap) throws IOException {
    Audit audit = job.audit();
    boolean counted =
        audit.done("commit").getFirst().token() == audit.done("grant").getFirst().token();
    if (gap != Gap.AS_THE_RECORD_ARRIVES) {
      assertThat(counted).isEqualTo(gap == Gap.BEFORE_THE_REPLY_ARRIVES);
    }
    return counted;
  }
}
