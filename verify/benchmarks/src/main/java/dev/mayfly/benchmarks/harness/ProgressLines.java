package dev.mayfly.benchmarks.harness;

import dev.mayfly.scheduler.api.JobStatus;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Prints a line about a running job every few seconds. */
public final class ProgressLines implements Consumer<JobStatus> {
  private final long startNanos = System.nanoTime();
  private final Duration interval;
  private long printed;

  public ProgressLines(Duration interval) {
    this.interval = interval;
  }

  @Override
  public void accept(JobStatus status) {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    if (elapsed.dividedBy(interval) <= printed && !status.state().ended()) {
      return;
    }
    printed = elapsed.dividedBy(interval);
    JobStatus.Counts counts = status.counts();
    Report.progress(
        "%4d s  %s | %d hand-offs, %d splits, %d workers lost%s",
        elapsed.toSeconds(),
        status.stages().stream().map(ProgressLines::describe).collect(Collectors.joining("  ")),
        counts.handoffs(),
        counts.splits(),
        counts.lost(),
        status.waitingFor() == null ? "" : " | waiting for " + status.waitingFor());
  }

  private static String describe(JobStatus.Stage stage) {
    return String.format(
        Locale.ROOT,
        "[%3.0f%% %d/%d done, %d running]",
        stage.done() * 100,
        stage.finished(),
        stage.tasks(),
        stage.running());
  }
}
