package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.BillJob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.CommitCheckpoint;
import dev.mayfly.proto.EndLease;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.GrantLease;
import dev.mayfly.proto.JobFailure;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.SavedMerge;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Inheritance;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Phasing;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Grants, checkpoints and ends of leases. This is where an attempt is fenced. */
final class LeaseRules {

  private static final int WHOLE_BUDGET = 1000;

  private final State state;
  private final Consumer<Change> changes;
  private final Endings endings;
  private final MergeRules merges;

  LeaseRules(State state, Consumer<Change> changes, Endings endings, MergeRules merges) {
    this.state = state;
    this.changes = changes;
    this.endings = endings;
    this.merges = merges;
  }

  Verdict grant(GrantLease grant, long at) {
    Task task = state.task(grant.getJob(), grant.getStage(), grant.getTask());
    if (task == null
        || !(grant.getBacksUp() == 0 ? task.runnable() : task.canBackUp(grant.getBacksUp()))
        || task.job().epoch != grant.getEpoch()
        || state.leaseOf(grant.getWorker()) != null) {
      return Verdict.REFUSED;
    }
    Lease lease =
        new Lease(
            task, ++state.lastToken, grant.getWorker(), grant.getHost(), grant.getMemoryMb(), at);
    lease.backup = grant.getBacksUp() != 0;
    state.add(lease);
    if (task.stage().startedAtMs == 0) {
      task.stage().startedAtMs = at;
    }

    task.job().scratchBuckets = Math.max(task.job().scratchBuckets, grant.getScratchBuckets());
    task.job().count(Tally.GRANTS, 1);
    task.job().count(Tally.RESUMES, task.head == null ? 0 : 1);
    changes.accept(new Change.Granted(lease));
    return Verdict.DONE;
  }

  Verdict commit(CommitCheckpoint record, long at) {
    Commit commit = record.getCommit();
    Checkpoint checkpoint = commit.getCheckpoint();
    Task task = state.task(commit.getLease());
    if (task != null && task.hasCommitted(checkpoint.getId())) {
      return Verdict.REPEAT;
    }
    Lease lease = heldBy(record.getWorker(), commit.getLease());
    if (lease == null) {
      Job job = state.job(commit.getLease().getJob());
      if (job != null) {
        job.count(Tally.FENCED, 1);
      }
      return Verdict.FENCED;
    }
    Optional<String> problem = CheckpointChecks.problem(lease, commit);
    if (problem.isPresent()) {
      return Verdict.refused(Refusal.Reason.INVALID, problem.get());
    }
    accept(lease, commit, at);
    return Verdict.DONE;
  }

  private void accept(Lease lease, Commit commit, long at) {
    Task task = lease.task();
    if (CheckpointChecks.showsProgress(task, commit.getCheckpoint())) {
      task.charge = 0;
      task.stalledMs = 0;
    } else {
      task.stalledMs += Math.max(0, at - lease.savedAtMs);
    }
    lease.savedAtMs = at;
    endings.endBackup(task, at);
    task.headMemoryMb = lease.memoryMb();
    task.advance(commit.getCheckpoint(), commit.getKind());
    addPlan(task.stage(), commit.getCheckpoint().getPlanList());
    task.cut(commit.getCheckpoint().getCutsList())
        .forEach(child -> changes.accept(new Change.TaskAdded(child)));
    task.stage().count(commit.getUsage());
    task.job().count(Tally.CHECKPOINTS, task.finished ? 0 : 1);
    changes.accept(new Change.Checkpointed(lease, commit.getKind()));
    switch (commit.getKind()) {
      case FINISHED -> endings.endLease(lease, Ending.FINISHED, "", at);
      case HANDOFF -> endings.endLease(lease, Ending.HANDED_OFF, "", at);
      case YIELDED -> endings.endLease(lease, Ending.YIELDED, "", at);
      case PERIODIC, UNRECOGNIZED -> {}
    }
    Job job = task.job();
    Optional<String> excess =
        job.findings.add(
            task.stage().index(),
            task.index(),
            Phasing.apart(job, commit.getCheckpoint().getFindings()));
    job.badRecords = job.findings.badRecordCount();
    String notice = commit.getCheckpoint().getFindings().getNotice();
    if (!notice.isEmpty() && notice.length() <= Limits.FAILURE_TEXT) {
      job.notice = notice;
    }
    if (excess.isPresent()) {
      endings.failKeepingWork(job, excess.get(), at);
    } else if (task.stage().finished()) {
      changes.accept(new Change.StageFinished(task.stage()));
    }
  }

  Verdict end(EndLease record, long at) {
    Lease lease = state.leaseOf(record.getWorker());
    if (lease == null || !lease.ref().equals(record.getLease())) {
      return Verdict.FENCED;
    }
    Task task = lease.task();
    Failure failure = record.getFailure();
    task.stage().count(failure.getUsage());
    lease.unbilledMs = record.getUnbilledMs();
    if (lease.backup) {
      endings.endLease(lease, record.getEnding(), failure.getMessage(), at);
      return Verdict.DONE;
    }
    endings.replaceLease(lease, record.getEnding(), failure.getMessage(), at);

    if (record.getNeedsMemoryMb() > 0) {
      moveUp(task, record);
    }
    task.charge += record.getCharge();
    if (task.charge >= WHOLE_BUDGET && task.merge != null) {
      merges.giveWay(task.merge, SavedMerge.State.FAILED, at);
    } else if (task.charge >= WHOLE_BUDGET) {
      String again =
          record.getCharge() < WHOLE_BUDGET ? " (tried repeatedly without progress)" : "";
      endings.failKeepingWork(
          task.job(),
          JobFailure.newBuilder()
              .setMessage(failure.getMessage() + again)
              .setLease(lease.ref())
              .setPosition(Math.max(failure.getPosition(), task.position()))
              .setStackTrace(failure.getStackTrace())
              .setErrorName(failure.getErrorName())
              .build(),
          at);
    }
    return Verdict.DONE;
  }

  /** Its failures on a smaller worker say nothing about a larger one. */
  private void moveUp(Task task, EndLease record) {
    task.needsMemoryMb = Math.max(task.needsMemoryMb, record.getNeedsMemoryMb());
    task.charge = 0;
    if (record.getStageNeedsIt() && record.getNeedsMemoryMb() > task.stage().needsMemoryMb) {
      task.stage().needsMemoryMb = record.getNeedsMemoryMb();
      changes.accept(new Change.StageOutgrown(task.stage()));
    }
  }

  Verdict bill(BillJob bill) {
    Job job = state.job(bill.getJob());
    if (job == null) {
      return Verdict.REFUSED;
    }
    job.count(Tally.WORKER_MILLIS, bill.getMillis());
    job.count(Tally.MEGABYTE_MILLIS, bill.getMegabyteMillis());
    job.count(Tally.INVOCATIONS, bill.getInvocations());
    return Verdict.DONE;
  }

  private @Nullable Lease heldBy(String worker, LeaseRef claim) {
    Lease lease = state.liveLease(claim);
    return lease != null && lease.worker().equals(worker) ? lease : null;
  }

  private static void addPlan(Stage planner, List<StageSpec> plan) {
    if (!plan.isEmpty()) {
      planner.plannedTheRest = true;
      Inheritance.addStages(planner.job(), Phasing.placed(planner.job(), plan));
    }
  }
}
