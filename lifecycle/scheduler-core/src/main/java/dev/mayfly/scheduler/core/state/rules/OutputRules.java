package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.FailJob;
import dev.mayfly.proto.ForgetJob;
import dev.mayfly.proto.JobFailure;
import dev.mayfly.proto.MarkPruned;
import dev.mayfly.proto.MarkSwept;
import dev.mayfly.proto.PublishJob;
import dev.mayfly.proto.Seal;
import dev.mayfly.proto.SealJob;
import dev.mayfly.protocol.LoggedSegments;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import dev.mayfly.scheduler.core.state.outputs.Result;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The end of a job: its seal, its success or failure, and what is remembered of it. */
final class OutputRules {
  private final State state;
  private final Consumer<Change> changes;
  private final Endings endings;

  OutputRules(State state, Consumer<Change> changes, Endings endings) {
    this.state = state;
    this.changes = changes;
    this.endings = endings;
  }

  Verdict seal(SealJob seal, long at) {
    Job job = state.job(seal.getJob());
    if (job == null || !job.readyToSeal() || job.epoch != seal.getEpoch()) {
      return Verdict.REFUSED;
    }
    // The look at storage before the reservation may have just missed another job's manifest.
    Optional<Refusal> problem =
        PathRules.problem(job.reservation, seal.getSeen())
            .or(() -> PathRules.overtakenProblem(job.reservation, seal.getSeen()));
    if (problem.isPresent()) {
      endings.failJob(job, problem.get().message(), at);
      return Verdict.REFUSED;
    }
    Optional<String> unfit = job.findings.verdict();
    if (unfit.isPresent()) {
      endings.failKeepingWork(job, unfit.get(), at);
      return Verdict.REFUSED;
    }
    if (seal.hasAnswersAfter()) {
      return answer(job, seal.getAnswersAfter(), at);
    }
    long newest = seal.getSeen().getVersion();
    for (Job other : state.byPath.at(job.output())) {
      newest = Math.max(newest, other.seal.getVersion());
    }
    problem = PathRules.versionProblem(job.reservation, newest);
    if (problem.isPresent()) {
      endings.failJob(job, problem.get().message(), at);
      return Verdict.REFUSED;
    }
    job.state = JobState.PUBLISHING;
    job.files = job.toPublish().stream().map(LoggedSegments::withoutContent).toList();
    job.seal =
        Seal.newBuilder()
            .setVersion(newest + 1)
            .setAtMs(at)
            .setManifestFormat(seal.getManifestFormat())
            .setOwner(seal.getOwner())
            .build();
    state.lineage.loseAbove(job.output(), seal.getSeen().getVersion());
    if (Result.needsReceipt(job)) {
      job.seal = job.seal.toBuilder().setMarker(state.markers().floor()).build();
    }
    state.lineage.sealed(job);
    changes.accept(new Change.Sealed(job));
    return Verdict.DONE;
  }

  private Verdict answer(Job job, long judgedAfter, long at) {
    if (!Answers.canEnd(state, job) || state.catalog.rightsChanged() > judgedAfter) {
      return Verdict.REFUSED;
    }
    job.answer = Answers.of(job);
    state.answerBytes += job.answerBytes();
    endings.endJob(job, JobState.SUCCEEDED, at);
    return Verdict.DONE;
  }

  Verdict publish(PublishJob publish, long at) {
    Job job = state.job(publish.getJob());
    if (job == null || job.state != JobState.PUBLISHING) {
      return Verdict.REFUSED;
    }
    state.spentKeys().succeeded(job);
    endings.endJob(job, JobState.SUCCEEDED, at);
    return Verdict.DONE;
  }

  Verdict fail(FailJob fail, long at) {
    Job job = state.job(fail.getJob());
    if (job == null
        || job.state != (fail.getUnpublishable() ? JobState.PUBLISHING : JobState.RUNNING)
        || LimitRules.wasRaised(job, fail)
        || (fail.hasAwaitedPhase() && !job.awaitsPhase(fail.getAwaitedPhase()))) {
      return Verdict.REFUSED;
    }
    JobFailure failure =
        JobFailure.newBuilder()
            .setMessage(fail.getReason())
            .setErrorName(fail.getErrorName())
            .build();
    if (fail.getLimitCase() == FailJob.LimitCase.LIMIT_NOT_SET) {
      endings.failJob(job, failure, at);
    } else {
      endings.failKeepingWork(job, failure, at);
    }
    // No manifest can take its version, or name its files.
    job.seal = Seal.getDefaultInstance();
    job.files = List.of();
    return Verdict.DONE;
  }

  Verdict markSwept(MarkSwept swept) {
    Job job = state.job(swept.getJob());
    if (job == null || !job.state.ended()) {
      return Verdict.REFUSED;
    }
    job.swept = true;
    state.unswept.remove(job);
    job.files = List.of();
    return Verdict.DONE;
  }

  Verdict markPruned(MarkPruned mark) {
    if (mark.getAnswersBeforeMs() > 0) {
      Answers.dropBefore(state, mark.getAnswersBeforeMs());
      return Verdict.DONE;
    }
    Job job = state.job(mark.getJob());
    if (job == null || job.seal.getVersion() == 0) {
      return Verdict.refused(Refusal.Reason.NOT_FOUND, "job " + mark.getJob() + " has no result");
    }
    boolean repeat = job.pruned;
    job.pruned = true;
    return repeat ? Verdict.repeat(job) : Verdict.done(job);
  }

  Verdict forget(ForgetJob forget) {
    Job job = state.job(forget.getJob());
    if (job == null || !job.swept) {
      return Verdict.REFUSED;
    }
    state.forget(job);
    return Verdict.DONE;
  }
}
