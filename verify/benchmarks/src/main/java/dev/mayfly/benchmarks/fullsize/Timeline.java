package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Where a job's time went. Times are seconds since the scheduler took the job. */
record Timeline(JobStatus job, List<Attempt> attempts, int workers) {
  void addTo(Report report) {
    List<Double> starts =
        attempts.stream().map(each -> at(each.startedAt())).sorted().limit(workers).toList();
    report.figure(
        "seconds until a slot's first task",
        String.format(
            Locale.ROOT,
            "median %.1f, last %.1f",
            Report.percentile(starts, 0.5),
            Report.percentile(starts, 1)));
    attempts.stream()
        .collect(Collectors.groupingBy(Attempt::stage, TreeMap::new, Collectors.toList()))
        .forEach(
            (stage, ran) ->
                report.figure("stage " + stage, describe(job.stages().get(stage), ran)));
    double lastEnd = attempts.stream().mapToDouble(each -> at(each.endedAt())).max().orElse(0);
    report.figure("seconds to publish", at(job.endedAt()) - lastEnd);
  }

  private String describe(JobStatus.Stage stage, List<Attempt> ran) {
    List<Double> ends = ran.stream().map(each -> at(each.endedAt())).toList();
    Map<String, Long> endings =
        ran.stream()
            .collect(
                Collectors.groupingBy(
                    each -> String.valueOf(each.ending()), TreeMap::new, Collectors.counting()));
    return String.format(
        Locale.ROOT,
        "%.1f to %.1f s (90%% of attempts had ended by %.1f), %.1f s a slot, %d tasks, %s; %s",
        ran.stream().mapToDouble(each -> at(each.startedAt())).min().orElse(0),
        Report.percentile(ends, 1),
        Report.percentile(ends, 0.9),
        ran.stream().mapToDouble(this::length).sum() / workers,
        stage.tasks(),
        endings,
        stage.name());
  }

  double seconds() {
    return at(job.endedAt());
  }

  /** Of the stages with a higher number, the one whose attempts took the most time. */
  int busiestStageAfter(int stage) {
    return IntStream.range(stage + 1, job.stages().size())
        .boxed()
        .max(Comparator.comparingDouble(each -> lengths(each).stream().reduce(0.0, Double::sum)))
        .orElseThrow();
  }

  /** From a stage's first grant to its last attempt's end. */
  Duration span(int stage) {
    List<Attempt> ran = attempts.stream().filter(each -> each.stage() == stage).toList();
    return Duration.ofMillis(
        ran.stream().mapToLong(Attempt::endedAt).max().orElse(0)
            - ran.stream().mapToLong(Attempt::startedAt).min().orElse(0));
  }

  /** The length of a stage's median attempt. */
  double usualSeconds(int stage) {
    return Report.percentile(lengths(stage), 0.5);
  }

  private List<Double> lengths(int stage) {
    return attempts.stream().filter(each -> each.stage() == stage).map(this::length).toList();
  }

  /** The share of all attempts' time in which an earlier attempt of the same task still ran. */
  double shareInBackups() {
    double doubled = 0;
    for (Attempt backup : attempts) {
      for (Attempt holder : attempts) {
        if (holder.stage() == backup.stage()
            && holder.task() == backup.task()
            && holder.token() < backup.token()) {
          long untilMs = Math.min(holder.endedAt(), backup.endedAt());
          doubled += Math.max(0, at(untilMs) - at(backup.startedAt()));
        }
      }
    }
    return doubled / attempts.stream().mapToDouble(this::length).sum();
  }

  private double length(Attempt attempt) {
    return at(attempt.endedAt()) - at(attempt.startedAt());
  }

  private double at(long millis) {
    return (double) (millis - job.submittedAt()) / 1000;
  }
}
