package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Reconnection;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/**
 * In one job the leader falls silent, and resets no connection. In the next, half of the workers
 * are killed, which the platform does not report, since they were invoked with events.
 */
final class Deaths {
  private static final Duration TASK = Duration.ofSeconds(20);

  /** Heartbeats have then told the leader the stage's pace. */
  private static final Duration CALM = Duration.ofSeconds(2);

  private Deaths() {}

  static void measure(Options options, int workers, Report report)
      throws IOException, InterruptedException {
    try (var cluster = new SimulatedCluster(options, ClusterSpec.builder().workers(workers))) {
      silenceTheLeader(cluster, workers, report);
      killHalf(cluster, workers, report);
    }
  }

  private static String fill(SimulatedCluster cluster, int workers)
      throws IOException, InterruptedException {
    long starts = cluster.tally.starts();
    String job = cluster.submitPaced(workers, TASK);
    cluster.tally.awaitStarts(starts + workers);
    Thread.sleep(CALM);
    return job;
  }

  private static void silenceTheLeader(SimulatedCluster cluster, int workers, Report report)
      throws IOException, InterruptedException {
    String job = fill(cluster, workers);
    String leader = cluster.bed.local().leader();
    Instant struck = Instant.now();
    cluster.bed.local().pause(leader);
    var _ = new Reconnection(cluster.bed.client().api(), struck);
    report.atMost(
        "deaths: seconds until all were back from a silent leader, by their own account",
        3,
        cluster.tally.secondsUntilLastWelcome(struck));
    JobStatus status = cluster.finishPaced(job, workers);
    report.atMost("deaths: second attempts then", 0, (double) status.counts().grants() - workers);
    cluster.reportStrain("without the leader", report);
    cluster.bed.local().kill(leader);
    cluster.bed.local().start(leader);
  }

  private static void killHalf(SimulatedCluster cluster, int workers, Report report)
      throws IOException, InterruptedException {
    String job = fill(cluster, workers);
    Instant struck = Instant.now();
    long starts = cluster.tally.starts();
    cluster.hosts.killHalf();
    int killed = workers - cluster.tally.atWork();
    report.figure("deaths: simulated workers killed", killed);
    cluster.tally.awaitStarts(starts + killed);
    report.atMost(
        "deaths: seconds until as many attempts had begun",
        5,
        (double) Duration.between(struck, Instant.now()).toMillis() / 1000);
    JobStatus status = cluster.finishPaced(job, workers);
    report.figure("deaths: second attempts for them", status.counts().grants() - workers);
    cluster.reportStrain("after the deaths", report);
  }
}
