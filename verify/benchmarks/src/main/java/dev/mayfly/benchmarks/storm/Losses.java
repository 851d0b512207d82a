package dev.mayfly.benchmarks.storm;

import dev.mayfly.benchmarks.harness.Endings;
import dev.mayfly.benchmarks.harness.Reconnection;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.platform.admin.HostView;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Once every task runs, the leader, another scheduler and a tenth of the hosts are lost. */
final class Losses {
  static final int HOSTS = 10;

  private static final Duration POLL = Duration.ofSeconds(2);

  private final Testbed bed;
  private final SchedulerApi api;
  private final StormJob job;
  private final Report report;

  Losses(Testbed bed, StormJob job, Report report) {
    this.bed = bed;
    this.job = job;
    this.report = report;
    api = bed.client().api();
  }

  void run(Duration taskTime) throws IOException, InterruptedException {
    var _ = bed.platform().dropWarm();
    Set<String> hosts = hosts();
    Outage outage = new Outage(bed);
    api.submit(job.id(), job.plan(taskTime));
    job.awaitAllRunning();
    // A host's agent relays all its workers' traffic, so freezing it cuts them off silently.
    List<String> frozen = hosts.stream().limit(bed.isLocal() ? hosts.size() / 10 : 0).toList();
    for (String host : frozen) {
      bed.local().pause(host);
    }
    Instant struck = outage.killSchedulers(2);
    Reconnection reconnection = new Reconnection(api, struck);
    Set<String> lost = awaitLossOfATenth(hosts);
    // Their workers come back as zombies, while the job still runs.
    for (String host : frozen) {
      bed.local().resume(host);
    }
    JobStatus status = job.awaitExactAnswer(bed);
    report.figure("hosts, and those lost", List.of(hosts.size(), lost.size()));
    report.figure(
        "seconds until a new leader answered", reconnection.secondsUntilALeaderAnswered());
    report.atMost(
        "seconds until the other hosts' workers are back",
        3,
        reconnection.secondsUntilBack(host -> !lost.contains(host)));
    reportAttempts(status, lost, struck);
    outage.repair();
  }

  private Set<String> hosts() throws IOException {
    return bed.platform().hosts().stream().map(HostView::name).collect(Collectors.toSet());
  }

  /** Asks the platform which hosts are gone, since it is the scheduler's view that is judged. */
  private Set<String> awaitLossOfATenth(Set<String> all) throws IOException, InterruptedException {
    Set<String> lost = new HashSet<>();
    while (lost.size() < all.size() / 10) {
      if (api.status(job.id()).state().ended()) {
        throw new IOException(
            "the job ended with only %d of %d hosts lost".formatted(lost.size(), all.size()));
      }
      Thread.sleep(POLL);
      Set<String> present = hosts();
      all.stream().filter(host -> !present.contains(host)).forEach(lost::add);
    }
    Report.progress("The platform has given up %d hosts, which may come back now", lost.size());
    return lost;
  }

  private void reportAttempts(JobStatus status, Set<String> lost, Instant struck)
      throws IOException {
    Collection<List<Attempt>> tasks =
        api.attempts(job.id()).stream()
            .sorted(Comparator.comparingLong(Attempt::token))
            .collect(Collectors.groupingBy(Attempt::task))
            .values();
    List<Double> starts =
        tasks.stream()
            .filter(task -> task.getFirst().task() < job.tasks())
            .map(task -> (double) (task.getFirst().startedAt() - status.submittedAt()) / 1000)
            .toList();
    report.figure("seconds until 50%, 99% and all of the tasks were granted", spread(starts));
    List<Double> regrants = new ArrayList<>();
    List<Attempt> needless = new ArrayList<>();
    for (List<Attempt> task : tasks) {
      if (task.stream().anyMatch(attempt -> lost.contains(attempt.host()))) {
        task.stream()
            .filter(attempt -> attempt.startedAt() > struck.toEpochMilli())
            .findFirst()
            .ifPresent(
                next -> regrants.add((double) (next.startedAt() - struck.toEpochMilli()) / 1000));
      } else {
        task.stream()
            .filter(attempt -> !"FINISHED".equals(attempt.ending()))
            .forEach(needless::add);
      }
    }
    report.figure("tasks that moved from the lost hosts", regrants.size());
    report.figure("seconds until 50%, 99% and all of those were granted again", spread(regrants));
    report.atMost("second attempts on the other hosts", 0, needless.size());
    report.figure("those by ending", Endings.count(needless));
  }

  private static List<Double> spread(List<Double> seconds) {
    return Stream.of(0.5, 0.99, 1.0).map(share -> Report.percentile(seconds, share)).toList();
  }
}
