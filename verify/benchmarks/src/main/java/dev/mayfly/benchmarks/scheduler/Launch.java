package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.Role;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** How soon a new leader, on a machine of four cores, has the big job's fleet at work. */
final class Launch {
  private static final int WORKERS = 3000;
  private static final int CORES = 4;

  /** From a scheduler's start to its first job, which leaves it time to get ready. */
  private static final Duration QUIET = Duration.ofSeconds(10);

  private Launch() {}

  static void measure(Options options, Report report) throws IOException, InterruptedException {
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .workers(WORKERS)
            .javaOptions(Role.SCHEDULER, "-XX:ActiveProcessorCount=" + CORES)
            .schedulerOption("function", "a,b,c");
    try (var cluster = SimulatedCluster.likeLambda(options, spec)) {
      ProcessHandle leader = ProcessHandle.of(cluster.leaderPid()).orElseThrow();
      cluster.confineLeader(CORES);
      Thread.sleep(QUIET);
      for (String job : List.of("first job", "second job")) {
        Duration before = cpu(leader);
        cluster.tally.hold(_ -> true);
        String id = cluster.submit(WORKERS);
        cluster.tally.awaitHeld(WORKERS);
        double used = (double) cpu(leader).minus(before).toMillis() / 1000;
        cluster.tally.release();
        JobStatus status = cluster.finish(id, WORKERS);
        List<Double> starts =
            cluster.bed.client().api().attempts(id).stream()
                .mapToLong(Attempt::startedAt)
                .sorted()
                .limit(WORKERS)
                .mapToObj(at -> (double) (at - status.submittedAt()) / 1000)
                .toList();
        report.figure(
            job + ": seconds from the submit until 50% and 99% of the slots have a task",
            List.of(Report.percentile(starts, 0.5), Report.percentile(starts, 0.99)));
        report.figure(job + ": the leader's CPU-seconds until all have one", used);
        Thread.sleep(Duration.ofSeconds(2));
      }
    }
  }

  private static Duration cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow();
  }
}
