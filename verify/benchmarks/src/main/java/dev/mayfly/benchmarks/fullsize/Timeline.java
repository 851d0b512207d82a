package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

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
        ran.stream().mapToDouble(each -> at(each.endedAt()) - at(each.startedAt())).sum() / workers,
        stage.tasks(),
        endings,
        stage.name());
  }

  private double at(long millis) {
    return (double) (millis - job.submittedAt()) / 1000;
  }
}
