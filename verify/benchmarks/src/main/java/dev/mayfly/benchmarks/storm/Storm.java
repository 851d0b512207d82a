package dev.mayfly.benchmarks.storm;

import dev.mayfly.benchmarks.harness.Endings;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Scrape;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.SubmitRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** One scenario: its floor, then the storm itself, from no sandboxes to a checked answer. */
final class Storm {
  private static final String HEARTBEATS = "mayfly_heartbeat_round_trip_seconds";

  /** Longer than a lease, so that every task needs its heartbeats. */
  private static final Duration SHORTEST_TASK = Duration.ofSeconds(12);

  private final Testbed bed;
  private final Scenario scenario;
  private final StormJob job;
  private final Report report;

  Storm(Testbed bed, Scenario scenario, StormJob job, Report report) {
    this.bed = bed;
    this.scenario = scenario;
    this.job = job;
    this.report = report;
  }

  /** The program is that of a host which this benchmark started, if it did. */
  void run(@Nullable HostProgram program) throws IOException, InterruptedException {
    Floor bare =
        program == null || scenario.hasOutage() ? null : Floor.measureBare(bed, job, program);
    Floor floor = Floor.measure(bed, job);
    Report.progress("%s: the floor is %s", scenario, floor.arrivals());
    // No task may end before the last has begun, or its worker would take a second one.
    Duration taskTime = SHORTEST_TASK.plusSeconds((long) (1.5 * floor.arrivals().percentile(1)));
    SubmitRequest plan = job.plan(taskTime);
    Outage outage = new Outage(bed);
    Scrape before = Scrape.of(bed.profile());
    long startMs = System.currentTimeMillis() + floor.platformAheadMs();
    bed.client().api().submit(job.id(), plan);
    if (scenario.hasOutage()) {
      report.atMost(name("seconds until all are back"), 5, outage.strike(scenario, job.tasks()));
    }
    // Later heartbeats meet a quiet scheduler, and would flatter the percentile.
    job.awaitAllRunning();
    Scrape storm = Scrape.of(bed.profile()).since(before);
    JobStatus status = job.awaitExactAnswer(bed);
    Arrivals arrivals = arrivals(startMs);
    Report.progress("%s: tasks ran at %s", scenario, arrivals);
    reportLeases(status);
    if (scenario.hasOutage()) {
      double redials = storm.sum("mayfly_dial_backs_total{result=\"redial\"");
      if (redials == 0) {
        throw new IOException("no worker had to redial, so the fault missed the storm");
      }
      report.figure(name("redials"), (long) redials);
    } else {
      report.atMost(
          name("p99 of tasks running, against the floor"),
          1.25,
          arrivals.percentile(0.99) / floor.arrivals().percentile(0.99));
      report.atMost(
          name("heartbeat reply at p99, ms, rounded up to a bucket"),
          100,
          storm.percentileMs(HEARTBEATS, 0.99));
    }
    if (bare != null) {
      report.atMost(
          name("p99 of tasks running, against the bare floor"),
          1.25,
          arrivals.percentile(0.99) / bare.arrivals().percentile(0.99));
      report.figure(name("bare floor"), bare.arrivals().toString());
    }
    report.figure(name("floor"), floor.arrivals().toString());
    report.figure(name("tasks running"), arrivals.toString());
    report.figure(name("heartbeats timed"), (long) storm.sum(HEARTBEATS + "_count"));
    report.figure(
        name("heartbeat reply, mean ms"),
        1000 * storm.sum(HEARTBEATS + "_sum") / Math.max(1, storm.sum(HEARTBEATS + "_count")));
    report.figure(
        name("invocations"), (long) storm.sum("mayfly_invocations_total{result=\"sent\""));
    outage.repair();
  }

  private Arrivals arrivals(long startMs) throws IOException {
    Map<String, InvocationView> firstRuns = new HashMap<>();
    for (InvocationView run : bed.platform().invocations()) {
      var attempt = run.firstAttempt();
      if (attempt != null && job.owns(attempt) && attempt.runningAt() != 0) {
        firstRuns.merge(
            attempt.task(),
            run,
            BinaryOperator.minBy(Comparator.comparingLong(Arrivals::runningAt)));
      }
    }
    return Arrivals.of(
        List.copyOf(firstRuns.values()),
        startMs,
        job.tasks(),
        bed.platform().profile().bandwidthMbit());
  }

  /** Every worker is healthy, so each lease should end with its task. */
  private void reportLeases(JobStatus status) throws IOException {
    JobStatus.Counts counts = status.counts();
    report.atMost(name("healthy leases ended"), 0, (double) (counts.lost() + counts.failures()));
    if (scenario.hasOutage()) {
      report.atMost(name("tasks restarted"), 0, (double) (counts.grants() - job.tasks()));
    } else {
      report.atMost(name("grants a task"), 1.02, (double) counts.grants() / job.tasks());
    }
    if (counts.grants() > job.tasks()) {
      report.figure(name("leases by ending"), Endings.count(bed.client().api().attempts(job.id())));
    }
  }

  private String name(String figure) {
    return scenario + ": " + figure;
  }
}
