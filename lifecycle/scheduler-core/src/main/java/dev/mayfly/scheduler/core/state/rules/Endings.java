package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.Ending;
import dev.mayfly.proto.JobFailure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.Rejection;
import dev.mayfly.protocol.JobFindings;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Keeping;
import dev.mayfly.scheduler.core.state.jobs.KeptWork;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Phasing;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The one way in which a lease ends, and the one way in which a job does. */
final class Endings {
  private final State state;
  private final Consumer<Change> changes;

  Endings(State state, Consumer<Change> changes) {
    this.state = state;
    this.changes = changes;
  }

  /** Ends a lease together with its backup, or ends a backup alone. */
  void endLease(Lease lease, Ending ending, String detail, long at) {
    if (!lease.backup) {
      endBackup(lease.task(), at);
    }
    end(lease, ending, detail, at);
  }

  /** Ends a lease that leaves the head as it was, so that a backup can take its place. */
  void replaceLease(Lease lease, Ending ending, String detail, long at) {
    end(lease, ending, detail, at);
    Lease backup = lease.task().backup;
    if (backup != null) {
      state.remove(backup);
      backup.backup = false;
      state.add(backup);
      changes.accept(new Change.Promoted(backup));
    }
  }

  void endBackup(Task task, long at) {
    if (task.backup != null) {
      end(task.backup, Ending.WITHDRAWN, "the task went on without this backup", at);
    }
  }

  private void end(Lease lease, Ending ending, String detail, long at) {
    state.remove(lease);
    Job job = lease.task().job();
    // Two leaders' clocks may disagree.
    long heldMs = Math.max(0, at - lease.grantedAtMs() - lease.unbilledMs);
    Stage stage = lease.task().stage();
    stage.lastEndedAtMs = at;
    stage.count(Tally.WORKER_MILLIS, heldMs);
    stage.count(Tally.MEGABYTE_MILLIS, heldMs * lease.memoryMb());
    switch (ending) {
      case EXPIRED, DISCONNECTED, DIED, STUCK, OVERTAKEN -> job.count(Tally.LOST, 1);
      case HANDED_OFF -> job.count(Tally.HANDOFFS, 1);
      case YIELDED, EVICTED -> job.count(Tally.YIELDS, 1);
      case FAILED, INVALID -> job.count(Tally.FAILURES, 1);
      case FINISHED, RETURNED, WITHDRAWN, ROLLED_BACK, JOB_ENDED, UNRECOGNIZED -> {}
    }
    changes.accept(new Change.LeaseEnded(lease, ending, detail));
  }

  void failJob(Job job, JobFailure failure, long at) {
    job.failure = failure;
    endJob(job, JobState.FAILED, at);
  }

  void failJob(Job job, String message, long at) {
    failJob(job, JobFailure.newBuilder().setMessage(message).build(), at);
  }

  /**
   * Fails a job that has lost what its later phases were planned from. Its next try starts anew.
   */
  void failForANewPlan(Job job, String message, long at) {
    job.rejection = Rejection.CONFLICT;
    failJob(job, message, at);
  }

  /** Fails a running job in a way that its user may mend, so its committed work is kept. */
  void failKeepingWork(Job job, JobFailure failure, long at) {
    endLeases(job, at);
    if (Phasing.isALossOfItsOwn(job, failure)) {
      failForANewPlan(job, failure.getMessage(), at);
      return;
    }
    // The client of such a job plans another at once.
    boolean isFollowed = failure.getErrorName().equals(JobStatus.Failure.DAMAGED_PART);
    Optional<KeptWork> work = isFollowed ? Optional.empty() : Keeping.workOf(job, at);
    failJob(job, failure, at);
    if (work.isPresent()) {
      job.kept = work.get();
      state.resumable.put(job.id(), job);
    }
  }

  void failKeepingWork(Job job, String message, long at) {
    failKeepingWork(job, JobFailure.newBuilder().setMessage(message).build(), at);
  }

  /** Ends the time in which a job can be resumed, and with it the reservations to do so. */
  void dropWork(Job job, long at) {
    if (state.resumable.remove(job.id()) == null) {
      return;
    }
    job.kept = null;
    job.workDroppedAtMs = at;
    for (Job other : List.copyOf(state.activeJobs())) {
      if (other.state == JobState.RESERVED && other.resumes().equals(job.id())) {
        endJob(other, JobState.ABANDONED, at);
      }
    }
  }

  /** In a history that is lost, any of it may have been resumed or swept. */
  void dropAllWork(long at) {
    List.copyOf(state.resumableJobs()).forEach(job -> dropWork(job, at));
  }

  private void endLeases(Job job, long at) {
    for (Stage stage : job.stages) {
      for (Lease lease : List.copyOf(stage.leases)) {
        endLease(lease, Ending.JOB_ENDED, "the job has ended", at);
      }
    }
  }

  void endJob(Job job, JobState how, long at) {
    job.kept = null;
    job.state = how;
    job.endedAtMs = at;
    job.findings = new JobFindings();
    job.sources = Job.NO_SOURCES;
    if (how != JobState.SUCCEEDED) {
      state.lineage.of(job).ifPresent(result -> result.gone = true);
    }
    String key = job.transaction().getKey();
    job.holdsKey = false;
    JobSpec.Builder left = job.spec.toBuilder().clearJar().clearOutput().clearTransaction();
    if (how == JobState.SUCCEEDED && left.hasStatement()) {
      left.setStatement(left.getStatement().toBuilder().clearRecipe());
    }
    job.spec = left.build();
    endLeases(job, at);
    job.stages.forEach(Stage::dropTasks);
    state.deactivate(job);
    passKey(state, key);
    if (how == JobState.SUCCEEDED && job.removes()) {
      state.jobs().stream()
          .filter(other -> other.output().equals(job.output()) && !other.removes())
          .filter(other -> other.state == JobState.SUCCEEDED)
          .forEach(other -> other.pruned = true);
    }
    changes.accept(new Change.JobEnded(job));
  }

  /**
   * Call when a job with this key has started or ended. The oldest takes the key, if it is free.
   */
  static void passKey(State state, String key) {
    if (key.isEmpty()) {
      return;
    }
    List<Job> jobs =
        state.activeJobs().stream().filter(job -> job.transaction().getKey().equals(key)).toList();
    if (!jobs.isEmpty() && jobs.stream().noneMatch(Job::holdsKey)) {
      jobs.getFirst().holdsKey = true;
    }
  }
}
