package dev.mayfly.benchmarks.storm;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.platform.admin.InvocationView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * When tasks were first running, by the platform's clock, in seconds from a start.
 *
 * @param usual those on workers with full bandwidth; infinite for a task that was never seen
 * @param slow those on slow downloaders
 * @param steps when the median run was invoked, spawned, given its invocation and granted a task
 */
record Arrivals(List<Double> usual, List<Double> slow, List<Double> steps) {
  /** Takes each run's first attempt, of which there should be one for each of the tasks. */
  static Arrivals of(List<InvocationView> runs, long startMs, int tasks, double fullMbit) {
    List<Double> usual = new ArrayList<>();
    List<Double> slow = new ArrayList<>();
    for (InvocationView run : runs) {
      (run.bandwidthMbit() == fullMbit ? usual : slow)
          .add((double) (runningAt(run) - startMs) / 1000);
    }
    usual.addAll(Collections.nCopies(Math.max(0, tasks - runs.size()), Double.POSITIVE_INFINITY));
    Stream<ToLongFunction<InvocationView>> steps =
        Stream.of(
            InvocationView::invokedAt,
            InvocationView::startedAt,
            InvocationView::deliveredAt,
            run -> Objects.requireNonNull(run.firstAttempt()).startedAt());
    return new Arrivals(
        usual,
        slow,
        steps
            .map(
                step ->
                    runs.stream()
                        .map(run -> (double) (step.applyAsLong(run) - startMs) / 1000)
                        .toList())
            .map(seconds -> Report.percentile(seconds, 0.5))
            .toList());
  }

  /** When a run's first attempt was running, or zero if it never was. */
  static long runningAt(InvocationView run) {
    return run.firstAttempt() == null ? 0 : run.firstAttempt().runningAt();
  }

  double percentile(double share) {
    return Report.percentile(usual, share);
  }

  @Override
  public String toString() {
    String text =
        String.format(
            Locale.ROOT,
            "p50 %.2f s, p99 %.2f s, last %.2f s (invoked, spawned, up, granted at p50: %s)",
            percentile(0.5),
            percentile(0.99),
            percentile(1),
            steps);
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
