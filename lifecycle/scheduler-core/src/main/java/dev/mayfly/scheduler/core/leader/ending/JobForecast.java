package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** The forecasts of a job's running stages, and which of them its end depends on. */
final class JobForecast {
  /** The most that it has use for at once, by which a second of its time is priced. */
  final int workers;

  /** What a large write waits for its turn at present. */
  final double writeWaitSeconds;

  private final Job job;
  private final Map<Stage, Forecast> stages = new LinkedHashMap<>();
  private final Map<Stage, Double> needed = new LinkedHashMap<>();

  JobForecast(Job job, int slots, double writeWaitSeconds) {
    this.writeWaitSeconds = writeWaitSeconds;
    this.job = job;
    workers =
        Math.clamp(job.stages().stream().mapToInt(Stage::taskCount).max().orElse(1), 1, slots);
  }

  void add(Forecast stage) {
    stages.put(stage.stage, stage);
  }

  Collection<Forecast> stages() {
    return stages.values();
  }

  /** The seconds for which whatever follows a stage will be waiting for other stages anyway. */
  double neededAt(Stage stage) {
    return stages.size() < 2 ? 0 : needed.computeIfAbsent(stage, this::firstNeed);
  }

  private double firstNeed(Stage stage) {
    if (stage.spec().hasMerges()) {
      return soonestEndOf(job.stages().get(stage.index() - 1));
    }
    return job.stages().stream()
        .filter(reader -> reader.spec().getInputsList().contains(stage.index()))
        .mapToDouble(
            reader ->
                reader.inputs().stream()
                    .filter(input -> !input.equals(stage))
                    .mapToDouble(this::soonestEndOf)
                    .max()
                    .orElse(0))
        .min()
        .orElse(0);
  }

  /** Zero where nothing is known, since no stage may take its time on a guess. */
  private double soonestEndOf(Stage stage) {
    Forecast forecast = stages.get(stage);
    return forecast == null || Double.isInfinite(forecast.soonest) ? 0 : forecast.soonest;
  }
}
