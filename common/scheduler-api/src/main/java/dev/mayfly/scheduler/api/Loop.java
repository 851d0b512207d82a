package dev.mayfly.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An output whose newest version was made from an earlier one by way of other paths.
 *
 * @param job the job that published that version
 * @param through some of those paths
 * @param problem why such a job is refused if it may be retried, or null if it is not
 */
public record Loop(String output, String job, List<String> through, @Nullable String problem) {
  /**
   * The loops in the history, newest first.
   *
   * @param whole false if the search stopped before the oldest outputs
   */
  public record Listing(List<Loop> loops, boolean whole) {}
}
