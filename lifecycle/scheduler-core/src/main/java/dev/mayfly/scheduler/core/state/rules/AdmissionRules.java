package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.CancelJob;
import dev.mayfly.proto.ExpireReservation;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.KeyDecision;
import dev.mayfly.proto.ReleaseReservation;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.Seal;
import dev.mayfly.proto.SpentKey;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.protocol.OutputSites;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Inheritance;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import dev.mayfly.scheduler.core.state.keys.SubmitKey;
import dev.mayfly.scheduler.core.state.outputs.Result;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Who may reserve, release, submit and cancel. A repeat is looked for before anything that could
 * refuse.
 */
final class AdmissionRules {
  private static final int MOST_TRIES = 64;
  private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(15);

  /** A removal is a job, so it holds its path and is sealed and published as any other is. */
  private static final JobSpec REMOVAL =
      JobSpec.newBuilder()
          .setName("rm")
          .addStages(StageSpec.newBuilder().setName("remove the output"))
          .build();

  private final State state;
  private final Consumer<Change> changes;
  private final Endings endings;
  private final ResumeRules resumes;

  AdmissionRules(State state, Consumer<Change> changes, Endings endings) {
    this.state = state;
    this.changes = changes;
    this.endings = endings;
    resumes = new ResumeRules(state, endings);
  }

  Verdict reserve(ReserveJob request, long at) {
    Optional<Refusal> closed = state.closedTries.refusalOf(request);
    if (closed.isPresent()) {
      return Verdict.refused(closed.get());
    }
    Verdict verdict =
        jobOfTry(request)
            .map(earlier -> repeat(earlier, request))
            .orElseGet(() -> follow(request.getDecision(), request, at));
    if (verdict.refusal() != null) {
      state.closedTries.refused(request, verdict.refusal());
    }
    return verdict;
  }

  /** The job that has already answered this very try of a retried task. */
  private Optional<Job> jobOfTry(ReserveJob request) {
    return state.keys.jobs(SubmitKey.of(request)).stream()
        .filter(job -> request.getRetry() && job.tries.containsKey(request.getTryId()))
        .findFirst();
  }

  /** Carries out what the leader has decided, unless the state has moved on meanwhile. */
  private Verdict follow(KeyDecision decision, ReserveJob request, long at) {
    if (decision.hasBasis() && !decision.getBasis().equals(state.basisOf(request))) {
      return Verdict.OVERTAKEN;
    }
    return switch (decision.getOutcomeCase()) {
      case REFUSAL ->
          Verdict.refused(
              Reason.valueOf(decision.getRefusal().getReason()),
              decision.getRefusal().getMessage());
      case RETURNED -> answer(decision.getReturned(), request);
      case OUTCOME_NOT_SET ->
          state
              .keys
              .last(SubmitKey.of(request))
              .filter(job -> job.holdsKeyAgainst(request))
              .map(earlier -> repeat(earlier, request))
              .orElseGet(() -> reserveAnew(request, at));
    };
  }

  /** A job that has left the history comes back, so that its client can ask about it. */
  private Verdict answer(SpentKey success, ReserveJob request) {
    Job job = state.job(success.getJob());
    if (job == null) {
      ReserveJob.Builder known =
          ReserveJob.newBuilder()
              .setJob(success.getJob())
              .setAnalyst(success.getAnalyst())
              .setKey(success.getKey())
              .setOutput(success.getPath().isEmpty() ? request.getOutput() : success.getPath())
              .setExpiresAtMs(request.getExpiresAtMs());
      Seal.Builder seal =
          Seal.newBuilder().setVersion(success.getVersion()).setAtMs(success.getSealedAtMs());
      job = Job.recalled(known.build(), success.getKey(), seal.build(), success.getSealedAtMs());
      job.pruned = state.lineage.of(job).filter(Result::isRemoved).isPresent();
      state.add(job);
    } else if (job.stages.isEmpty()) {
      job.reservation =
          job.reservation.toBuilder().setExpiresAtMs(request.getExpiresAtMs()).build();
    }
    share(job, request);
    return Verdict.repeat(job);
  }

  private Verdict reserveAnew(ReserveJob request, long at) {
    Optional<Refusal> refusal =
        timeProblem(request, at)
            .or(() -> resumes.problem(request))
            .or(() -> PathRules.reservationProblem(state, request))
            .or(() -> state.puts().obstacle(request, at))
            .or(() -> loadProblem(request));
    if (refusal.isPresent()) {
      return Verdict.refused(refusal.get());
    }
    if (state.job(request.getJob()) != null) {
      return Verdict.overloaded("a random job id was drawn twice");
    }
    Job job = new Job(request.toBuilder().clearReads().clearDecision().build(), at);
    job.sources = state.lineage.note(request);
    state.add(job);
    share(job, request);
    if (job.removes()) {
      start(job, REMOVAL, at);
    }
    return Verdict.done(job);
  }

  private Verdict repeat(Job earlier, ReserveJob request) {
    ReserveJob first = earlier.reservation;
    if (!first.getRequestHash().equals(request.getRequestHash())
        || !first.getOutput().equals(request.getOutput())) {
      return Verdict.refused(
          Reason.CONFLICT,
          "the submit key '%s' was used for a different request, job %s"
              .formatted(request.getKey(), earlier.id()));
    }
    if (earlier.state == JobState.RESERVED) {
      // This try may be the one whose plan runs, and it was made at another time than the first.
      long newest =
          first.hasReadVersion() ? first.getReadVersion() : OutputSites.readable(first.getSeen());
      Optional<Refusal> outdated = PathRules.outdatedProblem(request, newest);
      if (outdated.isPresent()) {
        return Verdict.refused(outdated.get());
      }
      if (!earlier.hasInputOf(request)) {
        takeOver(earlier, request);
      }
    }
    if (earlier.state == JobState.RESERVED || request.getRetry()) {
      share(earlier, request);
    }
    return Verdict.repeat(earlier);
  }

  /**
   * Gives a reservation to a try that read other input, so that the log knows what the job reads.
   */
  private void takeOver(Job job, ReserveJob by) {
    ReserveJob.Builder taken = job.reservation.toBuilder().setContested(true);
    // A late copy of a try that was overtaken must not take the job back.
    if (!job.tries.containsKey(by.getTryId()) || by.getTryId().isEmpty()) {
      taken
          .setInputHash(by.getInputHash())
          .setListingHash(by.getListingHash())
          .setReadsCut(by.getReadsCut())
          .setNoLoop(by.getNoLoop());
      if (by.hasJudgedVersion()) {
        taken.setJudgedVersion(by.getJudgedVersion());
      }
      job.sources = state.lineage.note(by);
    }
    job.reservation = taken.build();
  }

  private static void share(Job job, ReserveJob request) {
    job.tries.putIfAbsent(request.getTryId(), false);
    if (job.tries.size() > MOST_TRIES) {
      job.tries.pollFirstEntry();
    }
  }

  /** Unlike a cancel, this never ends a job that has started, or that another try still wants. */
  Verdict release(ReleaseReservation request, long at) {
    if (request.getJob().isEmpty()) {
      return releaseByKey(request, at);
    }
    Job job = state.job(request.getJob());
    if (job == null) {
      return unknown(request.getJob());
    }
    return job.analyst().equals(request.getAnalyst())
        ? release(job, request.getTryId(), at)
        : notYours(job);
  }

  /** The try's reservation may be yet to come, and is then refused. */
  private Verdict releaseByKey(ReleaseReservation request, long at) {
    var key = new SubmitKey(request.getAnalyst(), request.getKey());
    for (Job job : state.keys.jobs(key)) {
      if (job.tries.containsKey(request.getTryId())) {
        return release(job, request.getTryId(), at);
      }
    }
    state.closedTries.givenUp(key, request.getTryId());
    return Verdict.refused(Reason.NOT_FOUND, "this try holds no reservation, and will get none");
  }

  private Verdict release(Job job, String tryId, long at) {
    job.tries.replace(tryId, true);
    if (job.state != JobState.RESERVED || job.tries.containsValue(false)) {
      return Verdict.repeat(job);
    }
    endings.endJob(job, JobState.ABANDONED, at);
    return Verdict.done(job);
  }

  private Optional<Refusal> timeProblem(ReserveJob request, long at) {
    if (request.getFirstTriedAtMs() <= state.forgottenUntilMs) {
      return Optional.of(
          new Refusal(
              Reason.EXPIRED,
              "this submit was first tried before the start of the job history, so it may have run"
                  + " already; check the output path and this machine's clock, then submit anew"));
    }
    if (request.getFirstTriedAtMs()
        > Math.max(at, request.getMachineMs()) + CLOCK_TOLERANCE.toMillis()) {
      return Optional.of(
          new Refusal(
              Reason.INVALID, "the client's clock is over 15 minutes ahead of the scheduler's"));
    }
    return Optional.empty();
  }

  private Optional<Refusal> loadProblem(ReserveJob request) {
    if (!request.getNoRoom().isEmpty()) {
      return Optional.of(Verdict.later(request.getNoRoom()));
    }
    long own = state.activeJobsOf(request.getAnalyst()).size();
    if (own >= request.getMaxJobsPerAnalyst()) {
      return Optional.of(
          Verdict.later(
              "%s has %s unfinished jobs, the limit for one analyst"
                  .formatted(request.getAnalyst(), own)));
    }
    if (state.activeJobs().size() >= request.getMaxJobs()) {
      return Optional.of(
          Verdict.later(
              "the cluster has " + state.activeJobs().size() + " unfinished jobs, its limit"));
    }
    return Optional.empty();
  }

  Verdict submit(SubmitJob request, long at) {
    Job job = state.job(request.getJob());
    if (job == null) {
      return unknown(request.getJob());
    }
    if (!job.analyst().equals(request.getAnalyst())) {
      return notYours(job);
    }
    if (request.getPhase() > 0) {
      return new PhaseRules(state, changes).add(job, request);
    }
    if (!job.stages.isEmpty() || job.state == JobState.SUCCEEDED) {
      return Verdict.repeat(job);
    }
    if (job.state != JobState.RESERVED) {
      return job.state == JobState.ABANDONED
          ? Verdict.refused(
              Reason.EXPIRED, "the reservation of job " + job.id() + " has ended; submit anew")
          : Verdict.refused(Reason.CONFLICT, "job " + job.id() + " was cancelled");
    }
    if (!request.getInputHash().isEmpty()
        && !request.getInputHash().equals(job.reservation.getInputHash())) {
      return Verdict.refused(
          Reason.OUTDATED, "a try that read other input has taken over job " + job.id());
    }
    if (request.getRenewUntilMs() > job.reservationExpiresAtMs()) {
      // Its client is still there, and may have to wait for room.
      job.reservation =
          job.reservation.toBuilder().setExpiresAtMs(request.getRenewUntilMs()).build();
    }
    if (!request.getNoRoom().isEmpty()) {
      return Verdict.overloaded(request.getNoRoom());
    }
    List<StageSpec> stages = request.getSpec().getStagesList();
    if (stages.isEmpty()) {
      return Verdict.refused(Reason.INVALID, "a job needs at least one stage");
    }
    Optional<String> mismatch = CommitRules.mismatch(job, request.getSpec());
    if (mismatch.isPresent()) {
      return Verdict.refused(Reason.INVALID, mismatch.get());
    }
    long tasks = PlanLoad.tasks(stages);
    if (tasks > request.getMaxTasks()) {
      return Verdict.refused(
          Reason.TOO_LARGE,
          "the job has %s tasks, and the cluster holds at most %s"
              .formatted(tasks, request.getMaxTasks()));
    }
    Optional<String> shortage = PlanLoad.shortage(state, request, 0);
    if (shortage.isPresent()) {
      return Verdict.overloaded(shortage.get());
    }
    if (!request.getInputHash().isEmpty()) {
      job.reservation = job.reservation.toBuilder().clearContested().build();
    }
    start(job, request.getSpec(), at);
    return Verdict.done(job);
  }

  private void start(Job job, JobSpec spec, long at) {
    job.state = JobState.RUNNING;
    // A late copy of a retried submit must find the job that it started, and start no other.
    if (!job.reservation.getRetry()) {
      job.tries.clear();
    }
    job.submittedAtMs = at;
    job.planBytes = spec.getSerializedSize();
    job.spec = spec.toBuilder().clearStages().build();
    resumes.handOver(job, at);
    Inheritance.addStages(job, spec.getStagesList());
    Endings.passKey(state, job.transaction().getKey());
    changes.accept(new Change.Submitted(job));
  }

  Verdict cancel(CancelJob request, long at) {
    Job job = state.job(request.getJob());
    if (job == null) {
      return unknown(request.getJob());
    }
    if (!request.getAdmin() && !job.analyst().equals(request.getAnalyst())) {
      return notYours(job);
    }
    return switch (job.state) {
      case RESERVED, RUNNING -> {
        job.cancelledBy = request.getAnalyst();
        endings.endJob(job, JobState.CANCELLED, at);
        yield Verdict.done(job);
      }
      case CANCELLED -> Verdict.repeat(job);
      case PUBLISHING, SUCCEEDED ->
          Verdict.refused(
              Reason.CONFLICT, "too late to cancel: the output of job " + job.id() + " is sealed");
      case FAILED, ABANDONED -> resumes.cancel(job, at);
    };
  }

  Verdict expire(ExpireReservation request, long at) {
    Job job = state.job(request.getJob());
    if (job == null || job.state != JobState.RESERVED) {
      return Verdict.REFUSED;
    }
    endings.endJob(job, JobState.ABANDONED, at);
    return Verdict.DONE;
  }

  static Verdict unknown(String job) {
    return Verdict.refused(Reason.NOT_FOUND, "there is no job " + job);
  }

  static Verdict notYours(Job job) {
    return Verdict.refused(Reason.FORBIDDEN, "job " + job.id() + " belongs to " + job.analyst());
  }
}
