package dev.mayfly.scheduler.core.leader.executors;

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
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.sharing.JobQueue;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Task;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Stands for one worker. It hides the connection and outlives it: a worker that redials gets its
 * proxy back, and a lease inherited from another leader has a proxy before it has a connection.
 */
public final class ExecutorProxy implements Executor {
  public static final long NEVER = Long.MIN_VALUE / 2;

  /** A task is not worth starting with less time than this, or a tenth of a short life. */
  private static final long SHORTEST_ATTEMPT_MS = 1000;

  private final LeaderContext context;
  private final String id;
  private final String host;
  private final int memoryMb;

  private long connection;
  private long retiresAtMs;
  private long lifeMs;

  /** The invocation that brought it, or zero if it has not dialled this leader. */
  public long invocation;

  /** Another run of its invocation has dialled in too. */
  public boolean duplicated;

  public long heardAtMs;
  public long disconnectedAtMs = NEVER;
  public long idleSinceMs;

  /** It said goodbye, was dismissed or is known to be dead. */
  public boolean gone;

  /** It must not be given another task. */
  public boolean retiring;

  /** The platform has reported the end of a run of its invocation, in these words. */
  public @Nullable String reportedEnd;

  /** The task whose grant is in the log's queue. */
  public @Nullable Task launching;

  /** The attempt under the lease that the applied state shows. */
  public @Nullable LiveAttempt attempt;

  /** The job whose share this worker counts against. */
  public @Nullable JobQueue charged;

  /** The id of the only job that it may run, once it has been granted that job's own code. */
  public @Nullable String dedicatedTo;

  /** The last lease that the worker gave up itself. Heartbeats for it may still be on their way. */
  public long releasedToken;

  ExecutorProxy(LeaderContext context, String id, String host, int memoryMb) {
    this.context = context;
    this.id = id;
    this.host = host;
    this.memoryMb = memoryMb;
    heardAtMs = context.nowMs();
  }

  public String id() {
    return id;
  }

  @Override
  public String host() {
    return host;
  }

  public long connection() {
    return connection;
  }

  public boolean connected() {
    return connection != 0;
  }

  /** Whether it can be expected to answer. */
  public boolean responsive() {
    return connected() && context.since(heardAtMs) <= 2 * context.settings.heartbeat().toMillis();
  }

  void connect(long newConnection) {
    connection = newConnection;
    disconnectedAtMs = NEVER;
  }

  void disconnect() {
    connection = 0;
    disconnectedAtMs = context.nowMs();
  }

  public void reportTimeLeft(long timeLeftMs) {
    retiresAtMs = context.nowMs() + timeLeftMs;
    lifeMs = Math.max(lifeMs, timeLeftMs);
  }

  @Override
  public Duration timeLeft() {
    return Duration.ofMillis(Math.max(0, retiresAtMs - context.nowMs()));
  }

  /** Whether a task would have about as long here as any worker could give it. */
  public boolean fresh() {
    // A successor spends some of its life waiting for the hand-off.
    return timeLeft().toMillis() * 10 >= lifeMs * (releasedToken == 0 ? 5 : 9);
  }

  public boolean hasTimeForTask() {
    return !retiring && retiresAtMs - context.nowMs() > Math.min(SHORTEST_ATTEMPT_MS, lifeMs / 10);
  }

  /** Whether it has no task, or one that it has already given up. */
  public boolean free() {
    return launching == null && (attempt == null || attempt.released);
  }

  /** Whether the log shows, or may be about to show, a lease for it. */
  public boolean engaged() {
    return launching != null || attempt != null;
  }

  public void send(ToWorker.Builder message) {
    if (connected()) {
      context.send(connection, message);
    }
  }

  /** Notes that the worker runs, or is about to run, a task of the job. */
  public void serve(Job job) {
    if (OwnCode.isIn(job.spec().getJar())) {
      dedicatedTo = job.id();
    }
  }

  @Override
  public void launch(Task task) {
    launching = task;
    serve(task.job());
    context.propose(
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
      attempt.savedAtMs = context.nowMs();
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
    context.propose(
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

  public void tellLeaseLost(long token, String reason) {
    send(
        ToWorker.newBuilder()
            .setLeaseLost(LeaseLost.newBuilder().setToken(token).setReason(reason)));
  }

  public WorkerStatus status() {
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
