package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.times.TimeTable;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Where a job's time went. Times are seconds since the scheduler took the job. */
record Timeline(
    JobStatus job, List<Attempt> attempts, int workers, List<Decision> decisions, JobTimes times) {
  static Timeline of(SchedulerApi api, JobStatus job, int workers) throws IOException {
    return new Timeline(
        job, api.accounts(job.id()), workers, api.decisions(job.id()), api.times(job.id()));
  }

  /** Takes the seconds from the launch of the job's command. */
  void addTo(Report report, double seconds, Ideal ideal) {
    String counted = "the least bytes over all links, or else the least work over all cores";
    report.times(
        times, TimeTable.of(times, new TimeTable.Launch(seconds, ideal.seconds(), counted)));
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
