package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Dismiss;
import dev.mayfly.proto.EndLease;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.GrantLease;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.LeaseLost;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SaveNow;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Yield;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.api.WorkerStatus;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Task;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Stands for one worker. It hides the connection and outlives it: a worker that redials gets its
 * proxy back, and a lease inherited from another leader has a proxy before it has a connection.
 */
final class ExecutorProxy implements Executor {
  static final long NEVER = Long.MIN_VALUE / 2;

  /** A task is not worth starting with less time than this, or a tenth of a short life. */
  private static final long SHORTEST_ATTEMPT_MS = 1000;

  private final Term term;
  private final String id;
  private final String host;
  private final int memoryMb;

  private long connection;
  private long retiresAtMs;
  private long lifeMs;

  /** The invocation that brought it, or zero if it has not dialled this leader. */
  long invocation;

  /** Another run of its invocation has dialled in too. */
  boolean duplicated;

  long heardAtMs;
  long disconnectedAtMs = NEVER;
  long idleSinceMs;

  /** It said goodbye, was dismissed or is known to be dead. */
  boolean gone;

  /** It must not be given another task. */
  boolean retiring;

  /** The platform has reported the end of a run of its invocation, in these words. */
  @Nullable String reportedEnd;

  /** The task whose grant is in the log's queue. */
  @Nullable Task launching;

  /** The attempt under the lease that the applied state shows. */
  @Nullable LiveAttempt attempt;

  /** The job whose share this worker counts against. */
  @Nullable JobQueue charged;

  /** The id of the only job that it may run, once it has been granted that job's own code. */
  @Nullable String dedicatedTo;

  /** The last lease that the worker gave up itself. Heartbeats for it may still be on their way. */
  long releasedToken;

  ExecutorProxy(Term term, String id, String host, int memoryMb) {
    this.term = term;
    this.id = id;
    this.host = host;
    this.memoryMb = memoryMb;
    heardAtMs = term.nowMs();
  }

  String id() {
    return id;
  }

  @Override
  public String host() {
    return host;
  }

  long connection() {
    return connection;
  }

  boolean connected() {
    return connection != 0;
  }

  /** Whether it can be expected to answer. */
  boolean responsive() {
    return connected() && term.since(heardAtMs) <= 2 * term.settings.heartbeat().toMillis();
  }

  void connect(long newConnection) {
    connection = newConnection;
    disconnectedAtMs = NEVER;
  }

  void disconnect() {
    connection = 0;
    disconnectedAtMs = term.nowMs();
  }

  void reportTimeLeft(long timeLeftMs) {
    retiresAtMs = term.nowMs() + timeLeftMs;
    lifeMs = Math.max(lifeMs, timeLeftMs);
  }

  @Override
  public Duration timeLeft() {
    return Duration.ofMillis(Math.max(0, retiresAtMs - term.nowMs()));
  }

  /** Whether a task would have about as long here as any worker could give it. */
  boolean fresh() {
    // A successor spends some of its life waiting for the hand-off.
    return timeLeft().toMillis() * 10 >= lifeMs * (releasedToken == 0 ? 5 : 9);
  }

  boolean hasTimeForTask() {
    return !retiring && retiresAtMs - term.nowMs() > Math.min(SHORTEST_ATTEMPT_MS, lifeMs / 10);
  }

  /** Whether it has no task, or one that it has already given up. */
  boolean free() {
    return launching == null && (attempt == null || attempt.released);
  }

  /** Whether the log shows, or may be about to show, a lease for it. */
  boolean engaged() {
    return launching != null || attempt != null;
  }

  void send(ToWorker.Builder message) {
    if (connected()) {
      term.send(connection, message);
    }
  }

  /** Notes that the worker runs, or is about to run, a task of the job. */
  void serve(Job job) {
    if (OwnCode.isIn(job.spec().getJar())) {
      dedicatedTo = job.id();
    }
  }

  @Override
  public void launch(Task task) {
    launching = task;
    serve(task.job());
    term.propose(
        LogRecord.newBuilder()
            .setGrant(
                GrantLease.newBuilder()
                    .setJob(task.job().id())
                    .setStage(task.stage().index())
                    .setTask(task.index())
                    .setWorker(id)
                    .setHost(host)
                    .setMemoryMb(memoryMb)
                    .setEpoch(task.job().epoch())));
  }

  @Override
  public void requestCheckpoint() {
    if (attempt != null) {
      attempt.savedAtMs = term.nowMs();
      send(ToWorker.newBuilder().setSaveNow(SaveNow.newBuilder().setToken(attempt.lease.token())));
    }
  }

  @Override
  public void requestYield() {
    if (attempt != null) {
      attempt.yielding = true;
      send(ToWorker.newBuilder().setYield(Yield.newBuilder().setToken(attempt.lease.token())));
    }
  }

  @Override
  public void revoke(Ending ending, Failure failure, int charge) {
    if (attempt == null || attempt.revoked) {
      return;
    }
    attempt.revoked = true;
    term.propose(
        LogRecord.newBuilder()
            .setEndLease(
                EndLease.newBuilder()
                    .setLease(attempt.lease.ref())
                    .setWorker(id)
                    .setEnding(ending)
                    .setFailure(failure.toBuilder().clearLease())
                    .setCharge(charge)));
  }

  @Override
  public void drain(String reason) {
    gone = true;
    send(ToWorker.newBuilder().setDismiss(Dismiss.newBuilder().setReason(reason)));
  }

  void tellLeaseLost(long token, String reason) {
    send(
        ToWorker.newBuilder()
            .setLeaseLost(LeaseLost.newBuilder().setToken(token).setReason(reason)));
  }

  WorkerStatus status() {
    Task task = attempt == null ? null : attempt.lease.task();
    return new WorkerStatus(
        id,
        host,
        connected(),
        (attempt == null ? Heartbeat.Phase.IDLE : attempt.phase).name(),
        timeLeft().toMillis(),
        task == null ? null : task.job().id(),
        task == null ? 0 : task.stage().index(),
        task == null ? 0 : task.index());
  }
}
