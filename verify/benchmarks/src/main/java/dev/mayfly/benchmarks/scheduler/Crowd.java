package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.Role;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A leader that has run no job takes in a whole fleet, which then works through its tasks. */
final class Crowd {
  private static final Duration TASK = Duration.ofSeconds(20);

  /** From a scheduler's start to its first job, which leaves it time to get ready. */
  private static final Duration QUIET = Duration.ofSeconds(5);

  /** On a fleet, the last of its machine's four carries the packets. */
  private static final int CORES = 3;

  private Crowd() {}

  static void measure(Options options, int workers, List<String> jvm, Report report)
      throws IOException, InterruptedException {
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .workers(workers)
            .javaOptions(Role.SCHEDULER, "-XX:ActiveProcessorCount=4")
            .javaOptions(Role.SCHEDULER, jvm.toArray(String[]::new));
    try (var cluster = SimulatedCluster.withDefaultHeap(options, spec)) {
      long leader = cluster.leaderPid();
      cluster.confineLeader(CORES);
      Thread.sleep(QUIET);
      LeaderCpu idle = LeaderCpu.of(leader);
      Instant began = Instant.now();
      String job = cluster.submitPaced(2 * workers, TASK);
      List<Double> starts = new ArrayList<>();
      for (double share : List.of(0.5, 0.9, 1.0)) {
        cluster.tally.awaitStarts(Math.round(share * workers));
        starts.add((double) Duration.between(began, Instant.now()).toMillis() / 1000);
      }
      LeaderCpu started = LeaderCpu.of(leader);
      Report.progress("Started in %s s, with %s", starts, started.since(idle));
      Thread.sleep(TASK);
      LeaderCpu steady = LeaderCpu.of(leader).since(started);
      Report.progress("Then %s", steady);
      JobStatus status = cluster.finishPaced(job, 2 * workers);

      report.figure(
          "crowd: seconds until 50%, 90% and all of the simulated workers have a task", starts);
      report.figure("crowd: the leader's CPU-seconds until then", started.since(idle).total());
      report.figure("crowd: those by thread", started.since(idle).byThreads());
      report.figure("crowd: its CPU-seconds in the next 20 s", steady.total());
      report.figure("crowd: those by thread, too", steady.byThreads());
      report.atMost(
          "crowd: the busy share of its one thread, with tasks of 20 s",
          0.5,
          steady.byThreads().getOrDefault("loop", 0.0) / (double) TASK.toSeconds());
      report.atMost("crowd: second attempts", 0, (double) status.counts().grants() - 2 * workers);
      cluster.reportStrain("in the crowd", report);
    }
  }
}
