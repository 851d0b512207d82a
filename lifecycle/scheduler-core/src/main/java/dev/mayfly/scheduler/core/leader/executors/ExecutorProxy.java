package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.CommitCheckpoint;
import dev.mayfly.proto.Dismiss;
import dev.mayfly.proto.EndLease;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.GrantLease;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.LeaseLost;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.PauseSaves;
import dev.mayfly.proto.SaveNow;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.WriteNow;
import dev.mayfly.proto.Yield;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.api.WorkerStatus;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.context.ScratchUse;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands for one worker. It hides the connection and outlives it: a worker that redials gets its
 * proxy back, and a lease inherited from another leader has a proxy before it has a connection.
 */
public final class ExecutorProxy implements Executor {
  /** A task is not worth starting with less time than this, or a tenth of a short life. */
  private static final long SHORTEST_ATTEMPT_MS = 1000;

  /** A grant that the worker's heartbeats ignore for this many of them is sent again. */
  private static final int GRANT_PATIENCE = 3;

  /** How near the worker is to its end. It only moves down this list. */
  public enum State {
    SERVING,
    /** It must not be given another task. */
    RETIRING,
    /** It said goodbye, was dismissed or is known to be dead. */
    GONE
  }

  private final LeaderContext context;
  private final Executors executors;
  private final String id;
  private final String host;
  private final WorkerClass workerClass;

  /** What the worker says that it has, and so is billed for. */
  private final int memoryMb;

  private State state = State.SERVING;
  private long connection;
  private long heardAtMs;
  private boolean lapsed;
  private long disconnectedAtMs = LeaderContext.NEVER;
  private long retiresAtMs;
  private long lifeMs;
  private @Nullable String dedicatedTo;

  /** The invocation that brought it, or zero if it has not dialled this leader. */
  long invocation;

  /** Another run of its invocation has dialled in too. */
  boolean duplicated;

  /** The platform has reported the end of a run of its invocation, in these words. */
  private @Nullable String reportedEnd;

  /** The task whose grant is in the log's queue. */
  private @Nullable Task launching;

  /** The attempt under the lease that the applied state shows. */
  private @Nullable LiveAttempt attempt;

  private long grantSentAtMs;

  /** The last lease that the worker gave up itself. Heartbeats for it may still be on their way. */
  private long releasedToken;

  private boolean keepsSandbox;
  private boolean committer;

  ExecutorProxy(
      LeaderContext context,
      Executors executors,
      String id,
      String host,
      WorkerClass workerClass,
      int memoryMb) {
    this.workerClass = workerClass;
    this.context = context;
    this.executors = executors;
    this.id = id;
    this.host = host;
    this.memoryMb = memoryMb;
    heardAtMs = context.nowMs();
  }

  @Override
  public String id() {
    return id;
  }

  @Override
  public String host() {
    return host;
  }

  @Override
  public WorkerClass workerClass() {
    return workerClass;
  }

  public long invocation() {
    return invocation;
  }

  public State state() {
    return state;
  }

  /** Does nothing if the worker has already got so far. */
  public void enter(State next) {
    state = next.compareTo(state) > 0 ? next : state;
    executors.watch(this);
  }

  public long connection() {
    return connection;
  }

  public boolean connected() {
    return connection != 0;
  }

  void connect(long newConnection) {
    connection = newConnection;
    disconnectedAtMs = LeaderContext.NEVER;
  }

  void disconnect() {
    connection = 0;
    disconnectedAtMs = context.nowMs();
  }

  public long disconnectedAtMs() {
    return disconnectedAtMs;
  }

  @Override
  public boolean lapsed() {
    return lapsed && attempt != null;
  }

  /** Until it is heard again, it counts against neither its job nor the slots. */
  public void lapse() {
    lapsed = true;
  }

  public void heard() {
    lapsed = false;
    heardAtMs = context.nowMs();
    executors.heard(this);
  }

  public long heardAtMs() {
    return heardAtMs;
  }

  @Override
  public long silenceMs() {
    long heartbeatMs = context.settings.heartbeat().toMillis();
    if (invocation == 0) {
      // It has yet to notice that the leader has changed.
      return context.since(heardAtMs) - GRANT_PATIENCE * heartbeatMs;
    }
    return Math.max(
        context.since(heardAtMs) - heartbeatMs, connected() ? 0 : context.since(disconnectedAtMs));
  }

  /** Whether it can be expected to answer. */
  public boolean responsive() {
    return connected() && silenceMs() <= context.settings.heartbeat().toMillis();
  }

  /** Takes the platform's word that its invocation has ended, or with null, takes it back. */
  public void reportEnd(@Nullable String detail) {
    // With a duplicate, the report does not say which run it is about.
    reportedEnd = duplicated ? null : detail;
  }

  public @Nullable String reportedEnd() {
    return reportedEnd;
  }

  public void reportTimeLeft(long timeLeftMs) {
    retiresAtMs = context.nowMs() + timeLeftMs;
    lifeMs = Math.max(lifeMs, timeLeftMs);
  }

  /** How long until it must hand off. */
  public Duration timeLeft() {
    return Duration.ofMillis(Math.max(0, retiresAtMs - context.nowMs()));
  }

  /** Whether it will soon give a task back, which will then need another worker. */
  public boolean handsOffWithin(Duration time) {
    return attempt != null
        && responsive()
        && (state == State.RETIRING || timeLeft().compareTo(time) < 0);
  }

  public boolean hasTimeForTask() {
    return state == State.SERVING
        && retiresAtMs - context.nowMs() > Math.min(SHORTEST_ATTEMPT_MS, lifeMs / 10);
  }

  @Override
  public @Nullable String dedicatedTo() {
    return dedicatedTo;
  }

  public void dedicateTo(String job) {
    dedicatedTo = job;
  }

  private void serve(Job job) {
    if (OwnCode.isIn(job.spec().getJar())) {
      dedicateTo(job.id());
    }
  }

  @Override
  public @Nullable Job worksFor() {
    if (launching != null) {
      return launching.job();
    }
    return attempt == null || hasReleased(attempt.lease.token())
        ? null
        : attempt.lease.task().job();
  }

  @Override
  public boolean available() {
    return worksFor() == null && connected() && hasTimeForTask();
  }

  @Override
  public boolean serves() {
    return responsive() && hasTimeForTask();
  }

  @Override
  public boolean isCommitter() {
    return committer;
  }

  @Override
  public void becomeCommitter() {
    committer = true;
  }

  @Override
  public boolean engaged() {
    return launching != null || attempt != null;
  }

  public void send(ToWorker.Builder message) {
    if (connected()) {
      context.send(connection, message);
    }
  }

  @Override
  public void launch(Task task) {
    launching = task;
    serve(task.job());
    Lease holder = task.lease();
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
                    .setEpoch(task.job().epoch())
                    .setScratchBuckets(ScratchUse.forNextGrant(context, task.job()))
                    .setBacksUp(holder == null ? 0 : holder.token())));
  }

  /** The log has decided on a grant. Returns its task, if that was the one being launched. */
  public @Nullable Task launched(GrantLease grant) {
    Task task = launching;
    if (task == null
        || task.index() != grant.getTask()
        || task.stage().index() != grant.getStage()
        || !task.job().id().equals(grant.getJob())) {
      return null;
    }
    launching = null;
    return task;
  }

  /** The log shows a lease for it. */
  public LiveAttempt begin(Lease lease) {
    serve(lease.task().job());
    // A successor spends some of its life waiting for the hand-off.
    boolean fresh =
        connected() && timeLeft().toMillis() * 10 >= lifeMs * (releasedToken == 0 ? 5 : 9);
    Headway headway =
        new Headway(
            lease.task(),
            context.nowMs(),
            context.settings.heartbeat().toMillis(),
            invocation == 0);
    long marker =
        context.state.markers().confirmed() == null ? -1 : context.state.markers().floor();
    attempt = new LiveAttempt(lease, this, context.nowMs(), headway, fresh, marker);
    return attempt;
  }

  /** The log shows that its lease has ended. */
  public void end() {
    attempt = null;
  }

  public @Nullable LiveAttempt attempt() {
    return attempt;
  }

  /** Its attempt, if that has this token. */
  public @Nullable LiveAttempt attempt(long token) {
    return attempt != null && attempt.lease.token() == token ? attempt : null;
  }

  public void sendGrant(Grant.Builder grant) {
    grantSentAtMs = context.nowMs();
    send(ToWorker.newBuilder().setGrant(grant));
  }

  public boolean grantIsOverdue() {
    return context.since(grantSentAtMs) > GRANT_PATIENCE * context.settings.heartbeat().toMillis();
  }

  /** The worker has said its last word about a lease, and so is free for another task. */
  public void released(long token) {
    releasedToken = Math.max(releasedToken, token);
  }

  public boolean hasReleased(long token) {
    return token <= releasedToken;
  }

  /** Passes its checkpoint to the log. */
  public void commit(Commit commit) {
    context.propose(
        LogRecord.newBuilder()
            .setCommit(CommitCheckpoint.newBuilder().setWorker(id).setCommit(commit)));
    LiveAttempt committing = attempt(commit.getLease().getToken());
    if (committing != null) {
      committing.commitProposed();
      if (commit.getKind() != Commit.Kind.PERIODIC) {
        committing.enter(LiveAttempt.State.RELEASED, context.nowMs());
        released(committing.lease.token());
      }
    }
  }

  /**
   * Asks for a checkpoint that carries these cuts, after which the task goes on. Returns false if
   * the attempt has ended.
   */
  public boolean requestCheckpoint(List<Long> cuts) {
    if (attempt == null || !attempt.running()) {
      return false;
    }
    attempt.askedToSave(cuts, context.nowMs());
    SaveNow.Builder save = SaveNow.newBuilder().setToken(attempt.lease.token()).addAllCuts(cuts);
    send(ToWorker.newBuilder().setSaveNow(save));
    return true;
  }

  /** Tells it whether its periodic checkpoints must pause for a backup, and whether to yield. */
  public void repeatRequests() {
    if (attempt == null) {
      return;
    }
    long token = attempt.lease.token();
    boolean paused = attempt.lease.task().backup() != null;
    send(
        ToWorker.newBuilder()
            .setPauseSaves(PauseSaves.newBuilder().setToken(token).setPaused(paused)));
    if (attempt.state() == LiveAttempt.State.YIELDING) {
      send(ToWorker.newBuilder().setYield(Yield.newBuilder().setToken(token)));
    }
  }

  public void tellToWrite(LiveAttempt writer, long usualBytesPerSecond) {
    WriteNow.Builder turn = WriteNow.newBuilder().setToken(writer.lease.token());
    send(ToWorker.newBuilder().setWriteNow(turn.setUsualBytesPerSecond(usualBytesPerSecond)));
  }

  /** Asks the log to end the lease without a checkpoint, at no cost to the task's budget. */
  public void revoke(Ending ending, String reason) {
    revoke(ending, Failure.newBuilder().setMessage(reason).build(), 0);
  }

  /** Asks the log to end the lease without a checkpoint. */
  public void revoke(Ending ending, Failure failure, int charge) {
    revoke(EndLease.newBuilder().setEnding(ending).setCharge(charge), failure);
  }

  /** The same, with what else the record is to say. */
  public void revoke(EndLease.Builder end, Failure failure) {
    if (attempt == null || !attempt.enter(LiveAttempt.State.REVOKED, context.nowMs())) {
      return;
    }
    context.propose(
        LogRecord.newBuilder()
            .setEndLease(
                end.setLease(attempt.lease.ref())
                    .setWorker(id)
                    .setFailure(failure.toBuilder().clearLease())
                    .setUnbilledMs(presumedGoneMs())));
  }

  /**
   * For how much of its lease a worker that has never dialled this leader is taken to have been
   * gone. The cluster may have been down for hours.
   */
  public long presumedGoneMs() {
    return invocation != 0 || attempt == null
        ? 0
        : Math.max(0, context.wallMs() - attempt.lease.savedAtMs());
  }

  @Override
  public void keepSandbox() {
    keepsSandbox = true;
  }

  @Override
  public void drain(String reason) {
    enter(State.GONE);
    send(
        ToWorker.newBuilder()
            .setDismiss(Dismiss.newBuilder().setReason(reason).setRestart(keepsSandbox)));
  }

  public void tellLeaseLost(long token, String reason) {
    send(
        ToWorker.newBuilder()
            .setLeaseLost(LeaseLost.newBuilder().setToken(token).setReason(reason)));
  }

  public WorkerStatus status() {
    Task task = attempt == null ? launching : attempt.lease.task();
    return new WorkerStatus(
        id,
        host,
        connected(),
        (attempt == null ? Heartbeat.Phase.IDLE : attempt.phase()).name(),
        timeLeft().toMillis(),
        task == null ? null : task.job().id(),
        task == null ? 0 : task.stage().index(),
        task == null ? 0 : task.index());
  }
}
