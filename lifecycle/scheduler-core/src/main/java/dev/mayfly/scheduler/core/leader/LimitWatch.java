package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.report.JobCosts;
import dev.mayfly.scheduler.core.state.Job;
import java.math.BigDecimal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fails a running job that has passed its deadline or its cost limit. */
final class LimitWatch {
  /** On 3,000 workers, a job spends under three cents in this time. */
  private static final long ROUND_MS = 250;

  private final LeaderContext context;
  private long roundAtMs;

  LimitWatch(LeaderContext context) {
    this.context = context;
  }

  /** Takes the function that says why a job waits, which is often why it is late. */
  void tick(Function<Job, @Nullable String> waitingFor) {
    if (context.since(roundAtMs) < ROUND_MS) {
      return;
    }
    roundAtMs = context.nowMs();
    for (Job job : context.state.activeJobs()) {
      if (job.state() != JobState.RUNNING) {
        continue;
      }
      long deadlineMs = job.spec().getDeadlineMs();
      double maxDollars = job.spec().getMaxDollars();
      if (deadlineMs > 0 && context.wallMs() - job.submittedAtMs() >= deadlineMs) {
        String wait = waitingFor.apply(job);
        context.failJob(
            job,
            "the job passed its deadline of %s s%s; --deadline gives it longer"
                .formatted(
                    plain((double) deadlineMs / 1000),
                    wait == null ? "" : " while it waited for " + wait));
      } else if (maxDollars > 0
          && !job.readyToSeal()
          && JobCosts.of(job, context.wallMs()).dollars() >= maxDollars) {
        context.failJob(
            job,
            "the job reached its cost limit of $%s; --max-cost allows more"
                .formatted(plain(maxDollars)));
      }
    }
  }

  private static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
