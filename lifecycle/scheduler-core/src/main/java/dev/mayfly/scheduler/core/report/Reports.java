package dev.mayfly.scheduler.core.report;

import dev.mayfly.proto.JobFailure;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Tally;
import org.jspecify.annotations.Nullable;

/** Builds a job's status. */
public final class Reports {
  private Reports() {}

  /** Reports on a job as of {@code nowMs}. */
  public static JobStatus job(Job job, LiveView live, long nowMs) {
    return new JobStatus(
        job.id(),
        job.spec().getName(),
        job.analyst(),
        job.output(),
        job.state(),
        job.reservedAtMs(),
        job.submittedAtMs(),
        job.endedAtMs(),
        job.stages().stream().map(stage -> stage(stage, live.progress(stage))).toList(),
        live.waitingFor(job),
        failure(job),
        job.state() == JobState.SUCCEEDED
            ? new ManifestKey(job.output(), job.seal().getVersion(), job.id()).toString()
            : null,
        job.pruned(),
        false,
        counts(job),
        cost(job, nowMs));
  }

  private static JobStatus.Stage stage(Stage stage, LiveView.Progress progress) {
    double left =
        stage.finishedCount() == stage.taskCount()
            ? 0
            : Math.max(0, stage.weight() - stage.covered() - progress.unsaved());
    return new JobStatus.Stage(
        stage.spec().getName(),
        stage.taskCount(),
        stage.leases().size(),
        stage.finishedCount(),
        left == 0 ? 1 : Math.max(0, 1 - left / stage.weight()),
        progress.speed() > 0 ? Double.valueOf(left / progress.speed()) : null);
  }

  private static JobStatus.@Nullable Failure failure(Job job) {
    JobFailure failure = job.failure();
    if (failure == null) {
      return null;
    }
    if (!failure.hasLease()) {
      return new JobStatus.Failure(failure.getMessage(), null, null, null, null);
    }
    return new JobStatus.Failure(
        failure.getMessage(),
        job.stages().get(failure.getLease().getStage()).spec().getName(),
        failure.getLease().getTask(),
        failure.getPosition(),
        failure.getStackTrace().isEmpty() ? null : failure.getStackTrace());
  }

  private static JobStatus.Counts counts(Job job) {
    return new JobStatus.Counts(
        job.tally(Tally.GRANTS),
        job.tally(Tally.RESUMES),
        job.tally(Tally.CHECKPOINTS),
        job.tally(Tally.HANDOFFS),
        job.tally(Tally.YIELDS),
        job.tally(Tally.SPLITS),
        job.tally(Tally.LOST),
        job.tally(Tally.FAILURES),
        job.tally(Tally.FENCED),
        job.tally(Tally.ROLLBACKS),
        job.badRecords());
  }

  private static JobStatus.Cost cost(Job job, long nowMs) {
    long millis = job.tally(Tally.LEASE_MILLIS);
    long megabyteMillis = job.tally(Tally.MEGABYTE_MILLIS);
    for (Stage stage : job.stages()) {
      for (Lease lease : stage.leases()) {
        long heldMs = Math.max(0, nowMs - lease.grantedAtMs());
        millis += heldMs;
        megabyteMillis += heldMs * lease.memoryMb();
      }
    }
    return JobStatus.Cost.of(
        (double) millis / 1000,
        (double) megabyteMillis / 1024 / 1000,
        job.tally(Tally.STORAGE_READS),
        job.tally(Tally.STORAGE_WRITES));
  }
}
