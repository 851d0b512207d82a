package dev.mayfly.scheduler.core.report;

import dev.mayfly.proto.JobFailure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.catalog.ApiForms;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.KeptWork;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.statements.StatementLine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a job's status. */
public final class Reports {
  private Reports() {}

  /** Reports on a job as of {@code nowMs}. */
  public static JobStatus job(Job job, State state, LiveView live, int slots, long nowMs) {
    List<JobStatus.Stage> stages =
        job.stages().stream().map(stage -> stage(stage, live, nowMs)).toList();
    LiveView.Wait wait = live.waitOf(job);
    JobStatus.Progress progress = Forecast.of(job, stages, slots);
    return new JobStatus(
        job.id(),
        job.spec().getName(),
        job.analyst(),
        job.output(),
        job.state(),
        job.state() == JobState.RUNNING && job.tally(Tally.GRANTS) == 0 && !job.readyToSeal(),
        job.reservedAtMs(),
        job.submittedAtMs(),
        job.endedAtMs(),
        limits(job.spec()),
        wait == null || wait.stall() == null
            ? progress
            : new JobStatus.Progress(progress.done(), null),
        stages,
        wait == null ? StatementLine.waitAfter(state, job).orElse(null) : wait.reason(),
        new JobStatus.Waited(
            job.tally(Tally.SLOT_WAIT_MILLIS),
            job.tally(Tally.WORKER_WAIT_MILLIS),
            job.tally(Tally.STORAGE_WAIT_MILLIS)),
        job.cancelledBy().isEmpty() ? null : job.cancelledBy(),
        failure(job),
        job.state() == JobState.SUCCEEDED && job.seal().getVersion() > 0
            ? job.manifest().toString()
            : null,
        job.pruned(),
        job.pruned()
            && !job.removes()
            && !job.output().startsWith(Layout.PRINTED)
            && !job.seal().hasMarker(),
        false,
        counts(job),
        JobCosts.of(job, nowMs),
        ApiForms.outcomeOf(job),
        resume(job, state.job(job.heir())),
        job.notice().isEmpty() ? null : job.notice());
  }

  private static JobStatus.@Nullable Resume resume(Job job, @Nullable Job heir) {
    String from = job.resumes().isEmpty() ? null : job.resumes();
    String by = job.heir().isEmpty() ? null : job.heir();
    long keptUntil = job.resumableWork().map(KeptWork::untilMs).orElse(0L);
    return from == null && by == null && keptUntil == 0
        ? null
        : new JobStatus.Resume(
            from,
            job.tally(Tally.INHERITED),
            keptUntil,
            by,
            heir != null && heir.requestHash().equals(job.requestHash()));
  }

  private static JobLimits limits(JobSpec spec) {
    return new JobLimits(
        spec.getDeadlineMs() == 0 ? null : Long.valueOf(spec.getDeadlineMs()),
        spec.getMaxDollars() == 0 ? null : Double.valueOf(spec.getMaxDollars()),
        spec.getPriority());
  }

  private static JobStatus.Stage stage(Stage stage, LiveView live, long nowMs) {
    LiveView.Progress progress = live.progress(stage);
    boolean finished = stage.finishedCount() == stage.taskCount();
    double left = finished ? 0 : Math.max(0, stage.weight() - stage.covered() - progress.unsaved());
    double done = finished ? 1 : Math.clamp(1 - left / stage.weight(), 0, Forecast.NEARLY);
    if (stage.spec().hasMerges()) {
      // It gains tasks for as long as the stage that it merges runs.
      done = Math.min(done, stage(stage.job().stages().get(stage.index() - 1), live, nowMs).done());
    }
    return new JobStatus.Stage(
        stage.spec().getName(),
        stage.taskCount(),
        stage.leases().size(),
        stage.finishedCount(),
        done,
        progress.speed() > 0 ? Double.valueOf(left / progress.speed()) : null,
        stage.startedAtMs(),
        finished || stage.job().state().ended() ? stage.lastEndedAtMs() : 0,
        stage.tally(Tally.ROWS),
        stage.tally(Tally.BYTES),
        JobCosts.of(stage, nowMs),
        stage.plannedAtRunTime() ? "planned while the job ran" : null,
        stage.spec().hasMerges() ? List.of(stage.index() - 1) : stage.spec().getInputsList());
  }

  private static JobStatus.@Nullable Failure failure(Job job) {
    JobFailure failure = job.failure();
    if (failure == null) {
      return null;
    }
    String name = failure.getErrorName().isEmpty() ? null : failure.getErrorName();
    if (!failure.hasLease()) {
      return new JobStatus.Failure(failure.getMessage(), null, null, null, null, name);
    }
    return new JobStatus.Failure(
        failure.getMessage(),
        job.stages().get(failure.getLease().getStage()).spec().getName(),
        failure.getLease().getTask(),
        failure.getPosition(),
        failure.getStackTrace().isEmpty() ? null : failure.getStackTrace(),
        name);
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
        job.badRecords(),
        job.tally(Tally.INPUT_BYTES));
  }
}
