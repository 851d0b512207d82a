package dev.mayfly.benchmarks.scheduler;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.mayfly.benchmarks.harness.Endings;
import dev.mayfly.benchmarks.harness.Machine;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Reconnection;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Scrape;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Ten times the big job, on as many simulated workers as a process has descriptors for. */
final class Capacity {
  private static final int GOAL = 30_000;
  private static final int SPARE_DESCRIPTORS = 2000;
  private static final int RUNS = 3;

  private Capacity() {}

  static int workersForMachine() {
    long descriptors =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return Machine.holds(
        Math.clamp(descriptors - SPARE_DESCRIPTORS, 100, GOAL), /* perCore= */ 2000, 64 << 10);
  }

  static void measure(Options options, int workers, int tasks, Report report)
      throws IOException, InterruptedException {
    try (var cluster = new SimulatedCluster(options, ClusterSpec.builder().workers(workers))) {
      SimulatedCluster.Timed first = cluster.gather(workers);
      report.figure("seconds to invoke and grant to every simulated worker", first.seconds());
      reportSecondAttempts(cluster, first.status().id(), "at the start", report);
      Scrape before = Scrape.of(cluster.bed.profile());
      List<Double> rates = new ArrayList<>();
      long grants = 0;
      for (int run = 0; run < RUNS; run++) {
        SimulatedCluster.Timed job = cluster.run(tasks);
        rates.add(Math.rint(tasks / job.seconds()));
        grants += job.status().counts().grants();
        Report.progress("%d tasks on %d simulated workers: %.2f s", tasks, workers, job.seconds());
      }
      Scrape load = Scrape.of(cluster.bed.profile()).since(before);
      report.atLeast("durable commits a second, worst run", 20_000, Collections.min(rates));
      report.figure("durable commits a second, from submit to manifest", rates);
      report.figure("tasks a job", tasks);
      report.figure("grants a task", (double) grants / RUNS / tasks);
      report.figure(
          "heartbeat reply at p99, ms, rounded up to a bucket",
          load.percentileMs("mayfly_heartbeat_round_trip_seconds", 0.99));
      report.figure(
          "records a log entry",
          load.sum("mayfly_log_records_total") / load.sum("mayfly_log_append_seconds_count"));
      report.figure("leader's live heap afterwards, MiB", cluster.liveBytes() >> 20);
      failOver(cluster, workers, report);
    }
  }

  /** Kills the leader while every worker holds a lease, and times their return. */
  private static void failOver(SimulatedCluster cluster, int workers, Report report)
      throws IOException, InterruptedException {
    cluster.tally.hold(_ -> true);
    String job = cluster.submit(workers);
    cluster.tally.awaitHeld(workers);
    String leader = cluster.bed.local().leader();
    Instant struck = Instant.now();
    cluster.bed.local().kill(leader);
    report.atMost(
        "seconds from the leader's death until all are back",
        3,
        new Reconnection(cluster.bed.client().api(), struck).secondsUntilBack(_ -> true));
    report.figure(
        "seconds until all were back, by their own account",
        cluster.tally.secondsUntilLastWelcome(struck));
    // They run the job's own code, so they are dismissed when it ends.
    report.atLeast(
        workers < GOAL
            ? "simulated workers connected (sized to this machine; the aim is 30,000)"
            : "simulated workers connected",
        workers,
        cluster.bed.client().api().cluster().workers());
    cluster.tally.release();
    cluster.finish(job, workers);
    reportSecondAttempts(cluster, job, "after the leader's death", report);
  }

  /** Every worker is healthy, so each task of the job should have had one attempt. */
  private static void reportSecondAttempts(
      SimulatedCluster cluster, String job, String when, Report report) throws IOException {
    SchedulerApi api = cluster.bed.client().api();
    List<Attempt> needless =
        api.attempts(job).stream().filter(attempt -> !"FINISHED".equals(attempt.ending())).toList();
    // A new leader may not know every attempt, but the log has counted them.
    JobStatus status = api.status(job);
    report.atMost(
        "second attempts " + when,
        0,
        (double) status.counts().grants() - status.stages().getFirst().tasks());
    cluster.reportStrain(when, report);
    if (!needless.isEmpty()) {
      Report.progress("Second attempts, by ending: %s", Endings.count(needless));
    }
  }
}
