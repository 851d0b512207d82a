package dev.mayfly.cli.text;

import dev.mayfly.scheduler.api.JobStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Shows a running job: redrawn in place on a terminal, and otherwise as a line now and then. */
public final class ProgressDisplay implements Consumer<JobStatus> {
  private static final int MOST_STAGES = 12;
  private static final Duration FIRST_LINE = Duration.ofSeconds(1);
  private static final Duration LONGEST_GAP = Duration.ofSeconds(30);

  private final Terminal terminal;
  private Duration gap = FIRST_LINE;
  private long lastLine = System.nanoTime();

  public ProgressDisplay(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public void accept(JobStatus job) {
    if (job.state().ended()) {
      return;
    }
    if (terminal.isLive()) {
      terminal.redraw(JobText.progress(job, shown(JobText.withTasks(job))));
    } else if (System.nanoTime() - lastLine > gap.toNanos()) {
      terminal.note(JobText.progressLine(job));
      lastLine = System.nanoTime();
      // A job of hours should not fill its log.
      gap = gap.compareTo(LONGEST_GAP) < 0 ? gap.plus(FIRST_LINE) : gap;
    }
  }

  /** Lines that scroll off the screen could not be redrawn. */
  private static List<JobStatus.Stage> shown(List<JobStatus.Stage> stages) {
    return stages.size() <= MOST_STAGES
        ? stages
        : stages.stream().filter(s -> s.finished() < s.tasks()).limit(MOST_STAGES).toList();
  }
}
