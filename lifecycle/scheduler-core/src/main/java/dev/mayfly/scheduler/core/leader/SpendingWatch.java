package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.FailJob;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import dev.mayfly.scheduler.core.leader.sharing.JobQueue;
import dev.mayfly.scheduler.core.report.DailyCosts;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Fails the jobs that need workers, once their analyst has reached the day's cap. A job that needs
 * none, such as a REVOKE or one that has only to be published, goes on.
 */
record SpendingWatch(LeaderContext context, FairQueue queue, Predicate<Job> mayBeARepeat) {
  void review() {
    Map<String, Optional<Double>> reached = new HashMap<>();
    for (Job job : context.state.activeJobs()) {
      JobQueue own = queue.of(job);
      if (own != null && own.held + own.waiting() > 0) {
        reached.computeIfAbsent(job.analyst(), this::capReachedBy).ifPresent(cap -> fail(job, cap));
      }
    }
  }

  /** Whether a job may open a stage. If not, it fails or is to ask again. */
  boolean admit(Job job) {
    Optional<Double> reached = capReachedBy(job.analyst());
    reached.ifPresent(cap -> fail(job, cap));
    return reached.isEmpty();
  }

  Optional<Double> capReachedBy(String analyst) {
    return context
        .state
        .spending()
        .capOf(analyst)
        .filter(
            cap ->
                DailyCosts.dollarsOf(context.state, analyst, context.wallMs(), context.nowMs())
                    >= cap);
  }

  /** A repeat needs no worker, so a job that may be one is left to the next review. */
  private void fail(Job job, double cap) {
    if (mayBeARepeat.test(job)) {
      return;
    }
    context.failJob(
        job,
        FailJob.newBuilder()
            .setErrorName("EXCEEDED_CPU_LIMIT")
            .setMaxDollars(job.spec().getMaxDollars()),
        "%s has reached the daily spending cap of $%s; the day ends at midnight UTC, and an administrator can raise the cap with 'mayfly spending'"
            .formatted(
                job.analyst(), BigDecimal.valueOf(cap).stripTrailingZeros().toPlainString()));
  }
}
