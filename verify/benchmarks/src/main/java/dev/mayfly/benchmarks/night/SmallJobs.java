package dev.mayfly.benchmarks.night;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.night.Analysts.Finished;
import dev.mayfly.benchmarks.night.NightPlan.Arrival;
import dev.mayfly.benchmarks.night.NightPlan.Size;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Compares the night's small jobs with the same jobs on an idle cluster. */
final class SmallJobs {
  private static final double GOAL = 2;
  private static final int EXPLAINED = 8;

  private final Map<Arrival, Double> idleSeconds;
  private final List<Finished> all;

  SmallJobs(List<Finished> idle, List<Finished> night) {
    idleSeconds = idle.stream().collect(Collectors.toMap(Finished::arrival, Finished::seconds));
    all = night.stream().filter(job -> job.arrival().size() == Size.SMALL).toList();
  }

  void addTo(Report report) {
    add(report, "small jobs", all);
    add(
        report,
        "small jobs in the burst",
        all.stream().filter(job -> job.arrival().inBurst()).toList());
  }

  /** Says where the time of the most delayed ones went. */
  void explainSlowest(SchedulerApi api) throws IOException {
    Comparator<Finished> bySlowdown = Comparator.comparingDouble(job -> job.seconds() / idle(job));
    for (Finished job : all.stream().sorted(bySlowdown.reversed()).limit(EXPLAINED).toList()) {
      JobStatus status = job.status();
      List<Attempt> attempts = api.attempts(status.id());
      long lastGrant = attempts.stream().mapToLong(Attempt::startedAt).max().orElse(0);
      long lastEnd = attempts.stream().mapToLong(Attempt::endedAt).max().orElse(0);
      Report.progress(
          "small job at %.1f s: %.2f s (idle %.2f) | ms: upload %d, to its last grant %d, run %d,"
              + " publish %d | %s",
          (double) job.arrival().at().toMillis() / 1000,
          job.seconds(),
          idle(job),
          status.submittedAt() - status.reservedAt(),
          lastGrant - status.submittedAt(),
          lastEnd - lastGrant,
          status.endedAt() - lastEnd,
          attempts.stream().map(Attempt::ending).toList());
    }
  }

  private void add(Report report, String name, List<Finished> jobs) {
    double night = Report.percentile(jobs.stream().map(Finished::seconds).toList(), 0.95);
    double idle = Report.percentile(jobs.stream().map(this::idle).toList(), 0.95);
    List<Double> slowdowns = jobs.stream().map(job -> job.seconds() / idle(job)).toList();
    report.atMost(name + ": p95 time against idle", GOAL, night / idle);
    report.atMost(name + ": p95 of each job's slowdown", GOAL, Report.percentile(slowdowns, 0.95));
    report.figure(name, jobs.size());
    report.figure(name + ": p95 seconds when idle", idle);
    report.figure(name + ": p95 seconds", night);
    // A noisy machine slows the idle run too, and flatters the ratios. It cannot flatter this one.
    report.figure(
        name + ": p95 time against one task's paced length",
        Report.percentile(
            jobs.stream()
                .map(
                    job ->
                        job.seconds() * 1000 / (double) job.arrival().job().taskTime().toMillis())
                .toList(),
            0.95));
    report.figure(name + ": median slowdown", Report.percentile(slowdowns, 0.5));
    report.figure(name + ": worst slowdown", Report.percentile(slowdowns, 1));
  }

  private double idle(Finished job) {
    return Objects.requireNonNull(idleSeconds.get(job.arrival()));
  }
}
