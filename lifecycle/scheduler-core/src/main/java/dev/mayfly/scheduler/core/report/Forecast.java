package dev.mayfly.scheduler.core.report;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import java.util.Comparator;
import java.util.List;

/**
 * Estimates a whole job from its stages' reports. Stages that have made progress go by their own
 * pace, and the others by the pace of the stage that has had the most worker time.
 */
final class Forecast {
  /** Nothing reads as complete while a task still runs, even if all its input is covered. */
  static final double NEARLY = 0.99;

  /** What a worker reads of another stage's output. */
  private static final double BYTES_PER_SECOND = 50e6;

  /**
   * Stages' weights need not have one unit. Tasks that look this many times heavier are taken to
   * have another.
   */
  private static final double INCOMPARABLE = 10;

  /** The least that it takes to grant a task, fetch its input and commit it. */
  private static final double SECONDS_PER_TASK = 0.1;

  private static final double TELLING_SHARE = 0.2;
  private static final double TELLING_SECONDS = 3;

  private final Job job;
  private final List<JobStatus.Stage> reports;

  private Forecast(Job job, List<JobStatus.Stage> reports) {
    this.job = job;
    this.reports = reports;
  }

  static JobStatus.Progress of(Job job, List<JobStatus.Stage> reports, int slots) {
    return job.seal().getVersion() > 0 || job.commit().hasId() || job.wasAnswered()
        ? new JobStatus.Progress(1, null)
        : new Forecast(job, reports).estimate(slots);
  }

  private JobStatus.Progress estimate(int slots) {
    Stage model =
        job.stages().stream()
            .filter(this::hasPace)
            .max(Comparator.comparingDouble(this::spent))
            .orElse(null);
    if (model == null) {
      return new JobStatus.Progress(0, null);
    }
    int running = reports.stream().mapToInt(JobStatus.Stage::running).sum();
    // While its tasks queue, the job is as wide as it is going to get.
    boolean queues =
        job.stages().stream()
            .anyMatch(stage -> stage.ready() && unfinished(stage) > stage.leases().size());
    int width = queues && running > 0 ? running : slots;
    double spent = 0;
    double workLeft = 0;
    double seconds = 0;
    for (Stage stage : job.stages()) {
      spent += spent(stage);
      if (unfinished(stage) > 0) {
        double work = workLeft(stage, model);
        double reading = hasPace(stage) ? 0 : inputBytes(stage) / BYTES_PER_SECOND;
        int workers = stage.ready() && running > 0 ? running : Math.min(width, unfinished(stage));
        workLeft += Math.max(work, reading);
        // One task before many bytes is a planner, and stands for stages as wide as the job.
        seconds += Math.max(work / workers, reading / width);
      }
    }
    return new JobStatus.Progress(
        spent == 0 ? 0 : Math.min(NEARLY, spent / (spent + workLeft)),
        job.state().ended() ? null : Double.valueOf(seconds));
  }

  /** In worker-seconds. */
  private double workLeft(Stage stage, Stage model) {
    JobStatus.Stage report = report(stage);
    Double secondsLeft = report.secondsLeft();
    if (hasPace(stage)) {
      // While tasks queue, some attempts are always just starting, and have no speed yet.
      // After an outage, their speeds have that in them.
      boolean byAverage = unfinished(stage) > report.running() || waitedForStorage(stage) > 0;
      return secondsLeft == null || byAverage
          ? wholeWork(stage) - spent(stage)
          : secondsLeft * report.running();
    }
    double scale = stage.weight() / model.weight();
    boolean comparable = scale * model.taskCount() / stage.taskCount() <= INCOMPARABLE;
    return (comparable ? scale * wholeWork(model) : 0) + stage.taskCount() * SECONDS_PER_TASK;
  }

  /** What the stage's inputs will have written when they finish. */
  private double inputBytes(Stage stage) {
    return stage.inputs().stream()
        .map(this::report)
        .filter(input -> input.done() > 0)
        .mapToDouble(input -> (double) input.bytes() / input.done())
        .sum();
  }

  /** An attempt's first moments are mostly its start, and would make seconds look like minutes. */
  private boolean hasPace(Stage stage) {
    JobStatus.Stage report = report(stage);
    boolean pastItsStart =
        report.done() >= TELLING_SHARE
            || spent(stage) >= TELLING_SECONDS * Math.max(1, report.running());
    return stage.taskCount() > 0 && report.done() > 0 && pastItsStart;
  }

  private double wholeWork(Stage stage) {
    return spent(stage) / report(stage).done();
  }

  private double spent(Stage stage) {
    return Math.max(0, report(stage).cost().workerSeconds() - waitedForStorage(stage));
  }

  private static double waitedForStorage(Stage stage) {
    return stage.tally(Tally.STORAGE_WAIT_MILLIS) / 1000.0;
  }

  private static int unfinished(Stage stage) {
    return stage.taskCount() - stage.finishedCount();
  }

  private JobStatus.Stage report(Stage stage) {
    return reports.get(stage.index());
  }
}
