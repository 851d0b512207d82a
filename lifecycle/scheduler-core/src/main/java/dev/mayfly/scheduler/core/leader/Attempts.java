package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.CommitCheckpoint;
import dev.mayfly.proto.Committed;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.GrantLease;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.NextTask;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Writing;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.scheduler.core.leader.ending.Decision;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.failures.Budgets;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.placement.StageOpener;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import dev.mayfly.scheduler.core.leader.sharing.Shares;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.leader.tables.Transactions;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import dev.mayfly.scheduler.core.state.rules.Change;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Watches running attempts, follows the log's decisions about them, and tells their workers. */
final class Attempts {
  /** Time to end the present task, and still be worth another. */
  private static final Duration LEAST_LIFE_FOR_A_HINT = Duration.ofSeconds(3);

  /** Setting shares visits every job, so with thousands it is not done at each tick. */
  private static final int JOBS_SHARED_PER_MS = 10;

  private final LeaderContext context;
  private final Executors executors;
  private final Workforce workforce;
  private final Placement placement;
  private final Budgets budgets;
  private final FairQueue queue;
  private final TaskRoom room;
  private final WriteAdmission writes;
  private final Grants grants;
  private final LogRoom logRoom;
  private final Recalls recalls;
  private final Decision decision;
  private long sharedAtMs;

  Attempts(
      LeaderContext context,
      Executors executors,
      Workforce workforce,
      FairQueue queue,
      StageOpener stages,
      Placement placement,
      Budgets budgets,
      TaskRoom room,
      Transactions transactions,
      Set<Action> actions) {
    this.room = room;
    this.context = context;
    this.executors = executors;
    this.workforce = workforce;
    this.queue = queue;
    this.placement = placement;
    this.budgets = budgets;
    writes = new WriteAdmission(context);
    logRoom = new LogRoom(context);
    grants =
        new Grants(context, stages, queue, writes, placement.committers, logRoom, transactions);
    recalls = new Recalls(context, executors);
    decision =
        new Decision(context, executors, placement, writes, grants::meanTimeToLossMs, actions);
  }

  /** Takes slots from the jobs that hold more than their share. */
  void tick() {
    writes.tick();
    if (context.since(sharedAtMs) < queue.jobs() / JOBS_SHARED_PER_MS) {
      return;
    }
    sharedAtMs = context.nowMs();
    int capacity = workforce.capacity();
    recalls.reclaim(Shares.rebalance(queue, capacity), queue.pressing(), capacity);
    placement.mix.review();
  }

  /** Helps the stages that are held up, and merges what they have passed on. */
  void review() {
    logRoom.review();
    decision.review(workforce.spareByJob());
  }

  /** Sends a grant and the requests that followed it again. */
  void remind(ExecutorProxy proxy, LiveAttempt attempt) {
    grants.send(proxy, attempt);
    proxy.repeatRequests();
  }

  void heard(LiveAttempt attempt, Heartbeat heartbeat) {
    attempt.observe(
        heartbeat,
        context.nowMs(),
        decision.heard(attempt),
        writes.writesOf(attempt, heartbeat.getAwaitsStorage()));
  }

  void writing(ExecutorProxy proxy, Writing writing) {
    LiveAttempt attempt = proxy.attempt(writing.getToken());
    if (attempt != null) {
      writes.told(proxy, attempt, writing);
    }
  }

  void hint(ExecutorProxy proxy, long token) {
    LiveAttempt attempt = proxy.attempt(token);
    if (attempt == null
        || !attempt.working()
        || !proxy.hasTimeForTask()
        || proxy.timeLeft().compareTo(LEAST_LIFE_FOR_A_HINT) < 0) {
      return;
    }
    Task next = placement.hint(proxy, attempt.lease.task().stage());
    if (next != null) {
      context.count(Metric.HINTS, "sent");
      proxy.send(
          ToWorker.newBuilder()
              .setNextTask(
                  NextTask.newBuilder()
                      .setToken(token)
                      .setPayload(next.payload())
                      .setOrigin(next.origin())
                      .setStart(next.start())
                      .setEnd(next.end())));
    }
  }

  /** A result frees the worker at once, so that its next grant shares the result's log write. */
  void commit(ExecutorProxy proxy, Commit commit) {
    LiveAttempt attempt = proxy.attempt(commit.getLease().getToken());
    writes.committed(commit.getCheckpoint().getSegmentsList());
    List<StageSpec> plan = commit.getCheckpoint().getPlanList();
    if (attempt != null && !plan.isEmpty() && !room.admit(attempt.lease.task(), plan)) {
      proxy.reportTimeLeft(commit.getTimeLeftMs());
      proxy.released(attempt.lease.token());
      proxy.revoke(Ending.RETURNED, "the cluster has no room for the tasks that it planned");
      return;
    }
    if (attempt != null && attempt.lease.isBackup() && attempt.running()) {
      decision.backupCommits(attempt);
    }
    proxy.commit(commit);
    logRoom.logged(commit.getCheckpoint());
    proxy.reportTimeLeft(commit.getTimeLeftMs());
    if (commit.getKind() == Commit.Kind.HANDOFF) {
      proxy.enter(ExecutorProxy.State.RETIRING);
    }
  }

  /** Also for a lease inherited from another leader, which so gets a full term. */
  void granted(Lease lease) {
    ExecutorProxy proxy = executors.holder(lease);
    LiveAttempt attempt = proxy.begin(lease);
    grants.send(proxy, attempt);
    workforce.update(proxy);
    if (lease.isBackup()) {
      backupChanged(lease.task());
    } else {
      decision.holds(attempt);
    }
  }

  /** A backup has become its task's lease, and may save from now on. */
  void promoted(Lease lease) {
    backupChanged(lease.task());
    LiveAttempt attempt = executors.holder(lease).attempt(lease.token());
    if (attempt != null) {
      decision.holds(attempt);
      attempt.holder.requestCheckpoint(List.of());
    }
  }

  private void backupChanged(Task task) {
    Lease holder = task.lease();
    if (holder != null) {
      executors.holder(holder).repeatRequests();
    }
  }

  void grantDecided(GrantLease grant) {
    ExecutorProxy proxy = executors.byWorker(grant.getWorker());
    Task task = proxy == null ? null : proxy.launched(grant);
    if (proxy != null && task != null) {
      placement.settle(task);
      workforce.update(proxy);
    }
  }

  /** Answers a commit. Runs before the changes that the commit made are followed. */
  void commitDecided(CommitCheckpoint record, Verdict verdict) {
    ExecutorProxy proxy = executors.byWorker(record.getWorker());
    if (proxy == null) {
      return;
    }
    Commit commit = record.getCommit();
    long token = commit.getLease().getToken();
    LiveAttempt attempt = proxy.attempt(token);
    if (attempt != null) {
      attempt.commitDecided();
    }
    switch (verdict.outcome()) {
      case DONE, REPEAT -> {
        Committed.Builder answer =
            Committed.newBuilder()
                .setId(commit.getCheckpoint().getId())
                .setStayWarm(commit.getKind() == Commit.Kind.HANDOFF && workforce.allBusy());
        proxy.send(ToWorker.newBuilder().setCommitted(answer));
      }
      case FENCED ->
          proxy.tellLeaseLost(token, "the lease had ended, so the checkpoint was refused");
      case REFUSED -> {
        if (attempt != null) {
          budgets.judged(
              proxy, Ending.INVALID, Objects.requireNonNull(verdict.refusal()).message());
        }
      }
    }
  }

  void checkpointed(Lease lease) {
    LiveAttempt attempt = executors.holder(lease).attempt();
    if (attempt != null) {
      attempt.saved(context.nowMs());
      budgets.checkpointed(attempt, lease.task().stalled().isZero());
    }
  }

  void ended(Change.LeaseEnded end) {
    Lease lease = end.lease();
    ExecutorProxy proxy = executors.holder(lease);
    LiveAttempt attempt = proxy.attempt();
    proxy.end();
    logRoom.ended(lease);
    if (lease.isBackup()) {
      backupChanged(lease.task());
    }
    switch (end.ending()) {
      case FINISHED, HANDED_OFF, YIELDED -> proxy.released(lease.token());
      default -> proxy.tellLeaseLost(lease.token(), end.detail());
    }

    if (end.ending() == Ending.EXPIRED || !proxy.responsive()) {
      // Its connection may look open, but a task sent down it would wait for another lease.
      executors.hangUp(proxy);
    }
    // A worker that has to interrupt a job's own code ends its process.
    boolean interrupted = proxy.dedicatedTo() != null && !proxy.hasReleased(lease.token());
    boolean crawled = attempt != null && decision.crawled(attempt);
    if (interrupted
        || crawled
        || end.ending() == Ending.STUCK
        || end.ending() == Ending.OVERTAKEN) {
      proxy.enter(ExecutorProxy.State.RETIRING);
    }
    workforce.update(proxy);
    if (attempt != null) {
      writes.ended(attempt);
      budgets.ended(attempt, end.ending());
      decision.attemptEnded(attempt, end.ending());
    }
    if (!proxy.hasReleased(lease.token()) && lease.task().runnable()) {
      placement.lost(lease.task());
    }
    placement.requeue(lease.task());
    if (end.ending() == Ending.FINISHED) {
      queue.finished(lease.task().job());
    }
  }

  void entryApplied() {
    decision.entryApplied(workforce.spareByJob());
  }

  void jobEnded(Job job) {
    decision.jobEnded(job);
    budgets.jobEnded(job);
  }
}
