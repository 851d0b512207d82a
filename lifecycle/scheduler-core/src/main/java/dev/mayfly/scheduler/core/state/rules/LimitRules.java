package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.FailJob;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.RaiseLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;

/** A running job's limits only rise, so a late copy of a request undoes nothing. */
record LimitRules(State state) {
  Verdict raise(RaiseLimits raise) {
    Job job = state.job(raise.getJob());
    if (job == null) {
      return AdmissionRules.unknown(raise.getJob());
    }
    if (!raise.getAdmin() && !job.analyst().equals(raise.getAnalyst())) {
      return AdmissionRules.notYours(job);
    }
    JobSpec old = job.spec;
    long deadlineMs = raise.getDeadlineMs() == 0 ? old.getDeadlineMs() : raise.getDeadlineMs();
    double dollars = raise.getMaxDollars() == 0 ? old.getMaxDollars() : raise.getMaxDollars();
    JobSpec raised = old.toBuilder().setDeadlineMs(deadlineMs).setMaxDollars(dollars).build();
    if (raised.equals(old)) {
      return Verdict.repeat(job);
    }
    if (job.state != JobState.RUNNING) {
      String advice =
          job.resumableWork().isPresent()
              ? "; 'mayfly resume' goes on with it under new limits"
              : "";
      return Verdict.refused(Reason.CONFLICT, "job " + job.id() + " is not running" + advice);
    }
    if (lowers((double) old.getDeadlineMs(), (double) deadlineMs)
        || lowers(old.getMaxDollars(), dollars)) {
      return Verdict.refused(
          Reason.INVALID,
          "job " + job.id() + " has a higher limit already, and a limit can only be raised");
    }
    job.spec = raised;
    return Verdict.done(job);
  }

  /** Zero stands for no limit. */
  private static boolean lowers(double old, double wanted) {
    return old == 0 ? wanted > 0 : wanted < old;
  }

  /** Whether the limit that a failure rests on was raised while the record was on its way. */
  static boolean wasRaised(Job job, FailJob fail) {
    return (fail.hasDeadlineMs() && fail.getDeadlineMs() < job.spec.getDeadlineMs())
        || (fail.hasMaxDollars() && fail.getMaxDollars() < job.spec.getMaxDollars());
  }
}
