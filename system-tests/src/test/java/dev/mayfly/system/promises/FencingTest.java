package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.proto.Commit;
import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.WorkerProxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An attempt whose lease has ended never affects output or checkpoints. */
@Execution(ExecutionMode.CONCURRENT)
class FencingTest {
  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource(names = {"PERIODIC", "FINISHED"})
  void aZombiesLateMessageIsRefused(Commit.Kind kind) throws Exception {
    Counting counting = Counting.of(folder, 1).withStoredState();
    if (kind == Commit.Kind.PERIODIC) {
      counting.holdingFrom(0);
    }
    var late = new CompletableFuture<Commit>();
    var thawed = new CountDownLatch(1);
    try (WorkerProxy proxy = new WorkerProxy();
        TestCluster cluster = proxy.startCluster(folder, _ -> {})) {
      proxy.fromWorkers(
          (_, message) -> {
            if (message.hasCommit() && message.getCommit().getKind() == kind && !late.isDone()) {
              cluster.signalWorker(counting.starts(0).getLast().pid(), "STOP");
              // The successor is held at its start, so the late message would still fit the task.
              counting.gates().close(0);
              late.complete(message.getCommit());
              thawed.await();
            }
            return true;
          });
      // Warned in time, the zombie would give up instead of sending its message again.
      proxy.toWorkers((_, message) -> !message.hasLeaseLost());
      RunningJob job = cluster.submit(counting);
      Eventually.until("a successor holds the task", () -> counting.gates().reached(0));

      thawed.countDown();
      cluster.signalWorker(counting.starts(0).getFirst().pid(), "CONT");
      job.await("the zombie is refused", status -> status.counts().fenced() > 0);
      counting.release();

      job.awaitExact(counting);
      assertThat(late.get().getCheckpoint().getSegmentsList()).isNotEmpty();
      assertThat(job.audit().endings()).contains("EXPIRED");
      assertThat(job.audit().done("commit"))
          .extracting(Audit.Entry::token)
          .doesNotContain(late.get().getLease().getToken());
    }
  }

  @Test
  void aWorkerThatIsCutOffFinishesInVain() throws Exception {
    Counting counting = Counting.of(folder, 1).holdingFrom(0);
    try (TestCluster cluster = TestCluster.start(folder)) {
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(1);
      Injection cut =
          Injection.any(FaultKind.CUT_SILENT).lasting(TestCluster.LEASE.multipliedBy(3));
      String zombie = cluster.platform().inject(cut).getFirst().victim().attempt().token();
      counting.gates().close(0);
      counting.gates().open(counting.middle(0));

      job.await("the zombie is refused", status -> status.counts().fenced() > 0);
      assertThat(job.keys()).anyMatch(key -> key.contains("/" + zombie + "-"));
      counting.release();

      job.awaitExact(counting);
      assertThat(job.audit().results())
          .singleElement()
          .matches(result -> result.token() > Long.parseLong(zombie));
    }
  }
}
