package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.function.Function;

/** The cluster's level only rises, and no job that has yet to end was planned below it. */
record LevelRules(State state) {
  Verdict raise(RaiseLevel raise) {
    if (raise.getLevel() <= state.level) {
      return Verdict.REPEAT;
    }
    if (!state.jobsBelow(raise.getLevel()).isEmpty()) {
      return Verdict.REFUSED;
    }
    state.level = raise.getLevel();
    return Verdict.DONE;
  }

  /**
   * A reservation may have been proposed before the level rose. One that states none is of the
   * cluster's.
   */
  Verdict reserve(ReserveJob request, Function<ReserveJob, Verdict> admission) {
    int planned = request.getPlanFormat() == 0 ? state.level : request.getPlanFormat();
    return planned >= state.level
        ? admission.apply(request.toBuilder().setPlanFormat(planned).build())
        : tooOld(planned);
  }

  /** A plan may be older than its reservation. A job that has started still answers a repeat. */
  Verdict submit(SubmitJob request, Function<SubmitJob, Verdict> admission) {
    int planned = request.getSpec().getLevel();
    Job job = state.job(request.getJob());
    return planned != 0 && planned < state.level && job != null && job.state == JobState.RESERVED
        ? tooOld(planned)
        : admission.apply(request);
  }

  private Verdict tooOld(int planned) {
    return Verdict.refused(
        Refusal.Reason.INVALID,
        "the job was planned at level %d, and the cluster is now at %d; upgrade its client"
            .formatted(planned, state.level));
  }
}
