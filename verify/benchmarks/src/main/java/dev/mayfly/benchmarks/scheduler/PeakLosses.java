package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.benchmarks.harness.Endings;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Reconnection;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.NodeStatus;
import dev.mayfly.scheduler.api.Attempt;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Once every simulated worker has a task, the leader and another of five schedulers are killed, and
 * a tenth of the hosts fall silent.
 */
final class PeakLosses {
  private static final Duration TASK = Duration.ofSeconds(45);

  /** Heartbeats have then told the leader the stage's pace. */
  private static final Duration CALM = Duration.ofSeconds(4);

  private PeakLosses() {}

  static void measure(Options options, int workers, Report report)
      throws IOException, InterruptedException {
    try (var cluster =
        new SimulatedCluster(options, ClusterSpec.builder().schedulers(5).workers(workers))) {
      SchedulerApi api = cluster.bed.client().api();
      String job = cluster.submitPaced(workers, TASK);
      while (api.cluster().queuedTasks() > 0) {
        Thread.sleep(100);
      }
      Thread.sleep(CALM);
      cluster.reportStrain("before the losses", report);
      Instant struck = strike(cluster);
      Reconnection back = new Reconnection(api, struck);
      cluster.finishPaced(job, workers);
      report.figure("losses: seconds until a leader answered", back.secondsUntilALeaderAnswered());
      report.atMost(
          "losses: seconds until the other hosts' workers are back",
          3,
          back.secondsUntilBack(host -> !cluster.hosts.isSilent(host)));
      report.figure(
          "losses: seconds until they were back, by their own account",
          cluster.tally.secondsUntilLastWelcome(struck));
      cluster.reportStrain("after the losses", report);
      reportAttempts(api.attempts(job), cluster.hosts, struck, report);
    }
  }

  private static Instant strike(SimulatedCluster cluster) throws IOException {
    List<NodeStatus> two =
        cluster.bed.local().nodes().stream()
            .filter(node -> node.role().equals("scheduler"))
            .sorted(Comparator.comparing(node -> !node.leader()))
            .limit(2)
            .toList();
    Report.progress("Killing two schedulers, and silencing a tenth of the hosts");
    Instant struck = Instant.now();
    cluster.hosts.silenceATenth();
    for (NodeStatus node : two) {
      cluster.bed.local().kill(node.name());
    }
    return struck;
  }

  private static void reportAttempts(
      List<Attempt> all, SimulatedHosts hosts, Instant struck, Report report) {
    Set<Integer> lost =
        all.stream()
            .filter(each -> hosts.isSilent(each.host()))
            .map(Attempt::task)
            .collect(Collectors.toSet());
    List<Double> regrants =
        all.stream()
            .filter(each -> lost.contains(each.task()) && "FINISHED".equals(each.ending()))
            .map(each -> (double) (each.startedAt() - struck.toEpochMilli()) / 1000)
            .toList();
    List<Attempt> needless =
        all.stream()
            .filter(each -> !lost.contains(each.task()) && !"FINISHED".equals(each.ending()))
            .toList();
    report.figure("losses: tasks on the silent hosts", lost.size());
    report.figure(
        "losses: seconds until 50% and all of those were granted again",
        List.of(Report.percentile(regrants, 0.5), Report.percentile(regrants, 1)));
    report.atMost("losses: second attempts on the other hosts", 0, needless.size());
    report.figure("losses: those by ending", Endings.count(needless));
  }
}
