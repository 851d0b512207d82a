package dev.mayfly.benchmarks.storm;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.platform.admin.InvocationView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * When tasks were first running, by the platform's clock, in seconds from a start.
 *
 * @param usual those on workers with full bandwidth; infinite for a task that was never seen
 * @param slow those on slow downloaders
 */
record Arrivals(List<Double> usual, List<Double> slow) {
  /** Takes each run's first attempt, of which there should be one for each of the tasks. */
  static Arrivals of(List<InvocationView> runs, long startMs, int tasks, double fullMbit) {
    List<Double> usual = new ArrayList<>();
    List<Double> slow = new ArrayList<>();
    for (InvocationView run : runs) {
      (run.bandwidthMbit() == fullMbit ? usual : slow)
          .add((double) (runningAt(run) - startMs) / 1000);
    }
    usual.addAll(Collections.nCopies(Math.max(0, tasks - runs.size()), Double.POSITIVE_INFINITY));
    return new Arrivals(usual, slow);
  }

  /** When a run's first attempt was running, or zero if it never was. */
  static long runningAt(InvocationView run) {
    return run.firstAttempt() == null ? 0 : run.firstAttempt().runningAt();
  }

  double percentile(double share) {
    return Report.percentile(usual, share);
  }

  double last() {
    return Math.max(percentile(1), Report.percentile(slow, 1));
  }

  @Override
  public String toString() {
    String text =
        String.format(
            Locale.ROOT,
            "p50 %.2f s, p99 %.2f s, last %.2f s",
            percentile(0.5),
            percentile(0.99),
            percentile(1));
    return slow.isEmpty()
        ? text
        : String.format(
            Locale.ROOT,
            "%s; %d slow downloaders, last %.2f s",
            text,
            slow.size(),
            Report.percentile(slow, 1));
  }
}
