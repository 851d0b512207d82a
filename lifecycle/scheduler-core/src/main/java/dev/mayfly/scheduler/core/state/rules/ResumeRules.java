package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.DropWork;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Inheritance;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.Optional;

/**
 * How kept work passes to the job that resumes it, or is given up.
 *
 * <p>That job, the heir, is admitted like any other, but it has the failed job's folder, so that it
 * can publish what it inherits. Only one job at a time {@linkplain Job#ownsFolder owns} a folder.
 * The heir takes it with the work, in the record that starts it.
 */
record ResumeRules(State state, Endings endings) {
  /** Why a reservation may not resume the job that it names, if it names one. */
  Optional<Refusal> problem(ReserveJob request) {
    if (request.getResumes().isEmpty()) {
      return Optional.empty();
    }
    Job failed = state.job(request.getResumes());
    if (failed == null || failed.resumableWork().isEmpty()) {
      return Optional.of(
          new Refusal(
              Reason.OUTDATED, "job " + request.getResumes() + " has no work left to resume"));
    }
    if (!failed.analyst().equals(request.getAnalyst())) {
      return Optional.of(
          new Refusal(Reason.FORBIDDEN, "job " + failed.id() + " belongs to " + failed.analyst()));
    }
    if (!failed.output().equals(request.getOutput()) || request.getRemove()) {
      return Optional.of(
          new Refusal(
              Reason.INVALID, "a job that resumes " + failed.id() + " must have its output path"));
    }
    return Optional.empty();
  }

  /** Call as a job starts, once it has its specification and before it has stages. */
  void handOver(Job heir, long at) {
    Job failed = state.job(heir.resumes());
    if (failed == null) {
      return;
    }
    heir.kept =
        failed
            .resumableWork()
            .filter(
                work ->
                    failed.planFormat() == heir.planFormat()
                        && Inheritance.allows(work.spec, heir.spec))
            .orElse(null);
    failed.heir = heir.id();
    heir.scratchBuckets = failed.scratchBuckets;
    endings.dropWork(failed, at);
  }

  Verdict drop(DropWork drop, long at) {
    Job job = state.job(drop.getJob());
    if (job == null || job.resumableWork().isEmpty()) {
      return Verdict.REFUSED;
    }
    endings.dropWork(job, at);
    return Verdict.DONE;
  }

  /** A job that has ended stays as it ended, but gives up its work. */
  Verdict cancel(Job job, long at) {
    if (job.resumableWork().isPresent()) {
      endings.dropWork(job, at);
      return Verdict.done(job);
    }
    if (!job.heir.isEmpty()) {
      return Verdict.refused(
          Reason.CONFLICT,
          "job %s has already ended, and job %s has resumed it".formatted(job.id(), job.heir));
    }
    return job.workDroppedAtMs > 0
        ? Verdict.repeat(job)
        : Verdict.refused(Reason.CONFLICT, "job " + job.id() + " has already ended");
  }
}
