package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.CommitCheckpoint;
import dev.mayfly.proto.Committed;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.GrantLease;
import dev.mayfly.proto.SpeedProfile;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.state.Change;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import dev.mayfly.scheduler.core.state.Verdict;
import java.util.Objects;

/** Follows the log's decisions about leases, and tells the workers concerned. */
final class Attempts {
  private final LeaderContext context;
  private final Workforce workforce;

  Attempts(LeaderContext context, Workforce workforce) {
    this.context = context;
    this.workforce = workforce;
  }

  /** Also for a lease inherited from another leader, which so gets a full term. */
  void granted(Lease lease) {
    ExecutorProxy proxy = workforce.executors.holder(lease);
    sendGrant(proxy, proxy.begin(lease));
    workforce.update(proxy);
    if (lease.isBackup()) {
      backupChanged(lease.task());
    }
  }

  void promoted(Lease lease) {
    backupChanged(lease.task());
    workforce.stragglers.promoted(lease);
  }

  private void backupChanged(Task task) {
    Lease holder = task.lease();
    if (holder != null) {
      workforce.executors.holder(holder).repeatRequests();
    }
  }

  void sendGrant(ExecutorProxy proxy, LiveAttempt attempt) {
    if (!proxy.connected()) {
      return;
    }

    Task task = attempt.lease.task();
    Grant.Builder grant =
        Grant.newBuilder()
            .setLease(attempt.lease.ref())
            .setJar(task.job().spec().getJar())
            .setCode(task.stage().spec().getCode())
            .setPayload(task.payload())
            .addAllInputs(workforce.stages.inputsOf(task))
            .setOrigin(task.origin())
            .setStart(task.start())
            .setEnd(task.end())
            .setIntermediate(!task.stage().equals(task.job().stages().getLast()))
            .setBackup(attempt.lease.isBackup())
            .setHasSlack(hasSlack(task))
            .setFastestBytesPerSecond(workforce.writes.fastestBytesPerSecond())
            .setSpeeds(speedsFor(task.job()))
            .setWhole(!task.canBeCut())
            .setMeanTimeToLossMs(workforce.budgets.meanTimeToLossMs());
    if (task.head() != null) {
      grant.setHead(task.head());
    }
    proxy.sendGrant(grant);
  }

  private SpeedProfile.Builder speedsFor(Job job) {
    ClusterSpeeds speeds = context.settings.speeds();
    return SpeedProfile.newBuilder()
        .setLinkBytesPerSecond(speeds.linkBytesPerSecond())
        .setStoreBytesPerSecond(speeds.storeBytesPerSecond())
        .setReadsPerSecond(speeds.readsPerSecond())
        .setWritesPerSecond(speeds.writesPerSecond())
        .setLatencyMs(speeds.latencyMs())
        .setShare(workforce.queue.shareOfCluster(job));
  }

  private boolean hasSlack(Task task) {
    Stage stage = task.stage();
    return task.merge() != null
        || (stage.merges() != null && task.canBeCut())
        || stage.taskCount() - stage.finishedCount() - stage.leases().size()
            >= context.settings.slots();
  }

  void grantDecided(GrantLease grant) {
    ExecutorProxy proxy = workforce.executors.byWorker(grant.getWorker());
    Task task = proxy == null ? null : proxy.launched(grant);
    if (proxy != null && task != null) {
      workforce.placement.settle(task);
      workforce.update(proxy);
    }
  }

  /** Answers a commit. Runs before the changes that the commit made are followed. */
  void commitDecided(CommitCheckpoint record, Verdict verdict) {
    ExecutorProxy proxy = workforce.executors.byWorker(record.getWorker());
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
          workforce.budgets.judged(
              proxy, Ending.INVALID, Objects.requireNonNull(verdict.refusal()).message());
        }
      }
    }
  }

  void checkpointed(Lease lease) {
    workforce.hosts.succeeded(lease);
    workforce.setbacks.progressed(lease.task());
    LiveAttempt attempt = workforce.executors.holder(lease).attempt();
    if (attempt != null) {
      attempt.saved(context.nowMs());
      workforce.budgets.checkpointed(attempt, lease.task().stalled().isZero());
    }
  }

  void ended(Change.LeaseEnded end) {
    Lease lease = end.lease();
    ExecutorProxy proxy = workforce.executors.holder(lease);
    LiveAttempt attempt = proxy.attempt();
    proxy.end();
    if (lease.isBackup()) {
      backupChanged(lease.task());
    }
    switch (end.ending()) {
      case FINISHED, HANDED_OFF, YIELDED -> proxy.released(lease.token());
      case EXPIRED, DISCONNECTED, DIED, STUCK, OVERTAKEN -> {
        workforce.budgets.workerLost();
        proxy.tellLeaseLost(lease.token(), end.detail());
      }
      default -> proxy.tellLeaseLost(lease.token(), end.detail());
    }

    if (end.ending() == Ending.EXPIRED || !proxy.responsive()) {
      // Its connection may look open, but a task sent down it would wait for another lease.
      workforce.executors.hangUp(proxy);
    }
    // A worker that has to interrupt a job's own code ends its process.
    boolean interrupted = proxy.dedicatedTo() != null && !proxy.hasReleased(lease.token());
    boolean crawled = attempt != null && workforce.stragglers.crawled(attempt);
    if (interrupted
        || crawled
        || end.ending() == Ending.STUCK
        || end.ending() == Ending.OVERTAKEN) {
      proxy.enter(ExecutorProxy.State.RETIRING);
    }
    workforce.update(proxy);
    if (attempt != null) {
      workforce.writes.ended(attempt);
      workforce.budgets.ended(attempt, end.ending());
      workforce.stragglers.attemptEnded(attempt, end.ending(), workforce.spare());
    }
    workforce.placement.requeue(lease.task());
    if (end.ending() == Ending.FINISHED) {
      workforce.compaction.taskFinished(lease.task().stage());
    }
  }
}
