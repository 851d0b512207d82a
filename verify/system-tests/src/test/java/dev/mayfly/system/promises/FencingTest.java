package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.proto.Commit;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.Remedies;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.WorkerProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An attempt whose lease has ended never affects output or checkpoints. */
@Execution(ExecutionMode.CONCURRENT)
class FencingTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"PERIODIC, ON", "FINISHED, ON", "PERIODIC, OFF", "FINISHED, OFF"})
  void aZombiesLateMessageIsRefused(Commit.Kind kind, Remedies remedies) throws Exception {
    Counting counting = Counting.of(folder, 1).withStoredState();
    if (kind == Commit.Kind.PERIODIC) {
      counting.holdingFrom(0);
    }
    var late = new CompletableFuture<Commit>();
    var thawed = new CountDownLatch(1);
    try (WorkerProxy proxy = new WorkerProxy();
        TestCluster cluster = proxy.startCluster(folder, remedies)) {
      proxy.fromWorkers(
          (_, message) -> {
            if (message.hasCommit() && message.getCommit().getKind() == kind && !late.isDone()) {
              cluster.signalWorker(counting.pid(0), "STOP");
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
      long zombie = Eventually.get("the worker commits", late).getLease().getToken();
      Eventually.until(
          "a successor holds the task",
          () -> counting.gates().reached(0) && !job.audit().endings(zombie).isEmpty());

      thawed.countDown();
      cluster.signalWorker(counting.starts(0).getFirst().pid(), "CONT");
      job.awaitFencedCommit(zombie, kind);
      job.await("the zombie is refused", status -> status.counts().fenced() > 0);
      counting.release();

      job.awaitExact(counting);
      assertThat(late.get().getCheckpoint().getSegmentsList()).isNotEmpty();
      assertThat(job.audit().endings(zombie)).singleElement().isIn(remedies.endingsOfSilence());
      assertThat(job.audit().done("commit")).extracting(Audit.Entry::token).doesNotContain(zombie);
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
      long zombie = cluster.strike(cut);
      counting.gates().close(0);
      counting.gates().open(counting.middle(0));

      job.await("the zombie is refused", status -> status.counts().fenced() > 0);
      assertThat(job.keys()).anyMatch(key -> key.contains("/" + zombie + "-"));
      counting.release();

      job.awaitExact(counting);
      assertThat(job.audit().results()).singleElement().matches(result -> result.token() > zombie);
    }
  }

  @Test
  void aZombieThatOutlivesItsJobAndItsSchedulerIsRefusedAndSwept() throws Exception {
    Counting counting = Counting.of(folder, 1);
    var thawed = new CountDownLatch(1);
    // Only the scheduler hears of this lifetime, which sets the time of its last sweep.
    try (HttpProxy storage = new HttpProxy();
        TestCluster cluster =
            TestCluster.start(folder, spec -> spec.schedulerOption("lifetime", "12s"))) {
      storage.interceptStorage(cluster);
      Future<String> upload =
          storage.once(
              "PUT .*\\.txt",
              request -> {
                cluster.signalWorker(counting.pid(0), "STOP");
                return HttpProxy.holdUntil(thawed).decide(request);
              });
      RunningJob job = cluster.submit(counting);
      String late = Eventually.get("the worker uploads", upload);
      assertThat(job.keys()).as("what the first sweep will delete").isNotEmpty();
      cluster.crashAndRestart(TestCluster.SCHEDULER);
      job.awaitExact(counting);
      Eventually.until("the job is cleaned up", job::keys, job.publishedKeys()::equals);

      thawed.countDown();
      cluster.signalWorker(counting.starts(0).getFirst().pid(), "CONT");

      Eventually.until(
          "the upload lands", job::keys, keys -> keys.stream().anyMatch(late::endsWith));
      Eventually.until("the zombie is refused", () -> cluster.metric("mayfly_fenced_messages") > 0);
      job.awaitSwept();
      job.awaitExact(counting);
      assertThat(job.publishedKeys()).noneMatch(late::endsWith);
    }
  }

  @Test
  void anInvocationThatIsDeliveredAgainSharesNoLease() throws Exception {
    Counting counting = Counting.of(folder, 1).holdingFrom(0);
    var ticket = new CompletableFuture<String>();
    try (WorkerProxy proxy = new WorkerProxy();
        TestCluster cluster =
            proxy.startCluster(folder, spec -> spec.schedulerOption("dial-timeout", "15s"))) {
      proxy.fromWorkers(
          (_, message) -> {
            ticket.complete(message.getHello().getTicket());
            return true;
          });
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(1);
      var invocation = new Invocation(ticket.get(), List.of(proxy.address()));

      assertThat(deliver(cluster, invocation)).as("at once").containsEntry("tasks", 0);
      Tickets tickets = new Tickets(cluster.nodes().environment().get("MAYFLY_CLUSTER_SECRET"));
      Instant expiry = tickets.verify(ticket.get()).orElseThrow().expires();
      Eventually.until("the ticket expires", () -> Instant.now().isAfter(expiry));
      assertThat(deliver(cluster, invocation)).containsEntry("detail", "the ticket has expired");
      counting.release();
      job.awaitExact(counting);
      assertThat(deliver(cluster, invocation)).as("after success").containsEntry("tasks", 0);

      assertThat(job.awaitExact(counting).counts().grants()).isEqualTo(1 + job.audit().remedies(0));
    }
  }

  /** Runs an invocation to its end, and returns the worker's reply. */
  private static Map<Object, Object> deliver(TestCluster cluster, Invocation invocation)
      throws IOException {
    String route = "/2015-03-31/functions/mayfly-worker/invocations";
    Map<?, ?> reply =
        cluster.platform().call("POST", route, invocation.toJson().replace("\"", ""), Map.class);
    return new HashMap<>(reply);
  }
}
