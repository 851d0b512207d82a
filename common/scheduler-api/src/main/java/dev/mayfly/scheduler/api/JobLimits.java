package dev.mayfly.scheduler.api;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * When a job is to be stopped, and its place among its analyst's jobs. A null limit stands for the
 * cluster's default in a submit, and for none in a status.
 *
 * @param deadlineMs how long after its submit it fails, unless it has been sealed
 * @param maxDollars the cost at which it fails, unless its tasks have all finished
 * @param priority an analyst's jobs get slots in falling order of this. It never affects others'
 *     jobs
 */
public record JobLimits(
    @Nullable Long deadlineMs, @Nullable Double maxDollars, @Nullable Integer priority) {
  /** Leaves everything to the cluster. */
  public static final JobLimits DEFAULTS = new JobLimits(null, null, null);

  /** Says what is wrong with the limits, if anything. */
  public Optional<String> problem() {
    if (deadlineMs != null && deadlineMs <= 0) {
      return Optional.of("a deadline must be above zero");
    }
    return maxDollars == null || (maxDollars > 0 && Double.isFinite(maxDollars))
        ? Optional.empty()
        : Optional.of("a cost limit must be a number of dollars above zero");
  }
}
