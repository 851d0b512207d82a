package dev.mayfly.scheduler.server.http;

import dev.mayfly.http.Durations;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Objects;

/**
 * The limits that a job gets if it sets none, and the most that it may set unless an administrator
 * submits it.
 *
 * @param keepFailed for how long a failed job can be resumed
 */
public record LimitPolicy(
    JobLimits defaults, Duration deadlineCeiling, double costCeiling, Duration keepFailed) {
  private static final Duration LONGEST_KEEP = Duration.ofDays(30);

  public LimitPolicy {
    JobLimits ceilings = new JobLimits(deadlineCeiling.toMillis(), costCeiling, null);
    String problem = defaults.problem().or(ceilings::problem).orElse(null);
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
    if (keepFailed.isNegative() || keepFailed.compareTo(LONGEST_KEEP) > 0) {
      throw new IllegalArgumentException(
          "--keep-failed may be at most " + LONGEST_KEEP.toDays() + " days");
    }
    defaults =
        new JobLimits(
            Math.min(Objects.requireNonNull(defaults.deadlineMs()), deadlineCeiling.toMillis()),
            Math.min(Objects.requireNonNull(defaults.maxDollars()), costCeiling),
            defaults.priority());
  }

  void requireWithinCeilings(JobSpec spec) {
    if (spec.getMaxDollars() > costCeiling) {
      throw refusal(
          "--max-cost", "$" + BigDecimal.valueOf(costCeiling).stripTrailingZeros().toPlainString());
    }
    if (spec.getDeadlineMs() > deadlineCeiling.toMillis()) {
      throw refusal("--deadline", Durations.format(deadlineCeiling));
    }
  }

  private static RefusedException refusal(String option, String ceiling) {
    return new RefusedException(
        Refusal.Reason.FORBIDDEN,
        "only an administrator may set %s above this cluster's ceiling of %s"
            .formatted(option, ceiling));
  }
}
