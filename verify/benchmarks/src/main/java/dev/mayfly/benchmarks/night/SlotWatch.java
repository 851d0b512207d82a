package dev.mayfly.benchmarks.night;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Samples who holds the slots while work is waiting. One thread uses it. */
final class SlotWatch {
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration PROGRESS = Duration.ofSeconds(15);

  /** An analyst who waited for less than this has no share to speak of. */
  private static final double JUDGED_AFTER_SECONDS = 20;

  /** One analyst's time with tasks waiting, and the slot-seconds held and due in that time. */
  private static final class Account {
    double seconds;
    double held;
    double due;
  }

  private final SchedulerApi api;
  private final Map<String, Account> accounts = new HashMap<>();
  private double waitingSeconds;
  private double busySeconds;

  SlotWatch(SchedulerApi api) {
    this.api = api;
  }

  void watchUntil(BooleanSupplier over) throws IOException, InterruptedException {
    long start = System.nanoTime();
    long last = start;
    while (!over.getAsBoolean()) {
      Thread.sleep(PERIOD);
      ClusterStatus cluster = api.cluster();
      long now = System.nanoTime();
      if (cluster.queuedTasks() > 0) {
        double seconds = (double) (now - last) / 1e9;
        waitingSeconds += seconds;
        busySeconds += seconds * cluster.busy() / cluster.slots();
        noteShares(seconds);
      }
      if ((now - start) / PROGRESS.toNanos() > (last - start) / PROGRESS.toNanos()) {
        Report.progress(
            "%4d s  %d jobs unfinished, %d slots busy, %d tasks waiting",
            (now - start) / 1_000_000_000,
            cluster.activeJobs(),
            cluster.busy(),
            cluster.queuedTasks());
      }
      last = now;
    }
  }

  private void noteShares(double seconds) throws IOException {
    Map<String, Integer> held = new HashMap<>();
    Set<String> waiting = new HashSet<>();
    for (JobStatus job : api.jobs()) {
      if (job.state() == JobState.RUNNING) {
        JobStatus.Stage stage = job.stages().getFirst();
        held.merge(job.analyst(), stage.running(), Integer::sum);
        if (stage.running() + stage.finished() < stage.tasks()) {
          waiting.add(job.analyst());
        }
      }
    }
    held.keySet().retainAll(waiting);
    double even = held.values().stream().mapToInt(each -> each).average().orElse(0);
    held.forEach(
        (analyst, slots) -> {
          Account account = accounts.computeIfAbsent(analyst, _ -> new Account());
          account.seconds += seconds;
          account.held += seconds * slots;
          account.due += seconds * even;
        });
  }

  /** The mean share of slots that were under a lease while tasks waited. */
  double busyShare() {
    return busySeconds / waitingSeconds;
  }

  double waitingSeconds() {
    return waitingSeconds;
  }

  /** Each analyst's slots while waiting, against the mean of all who were waiting at the time. */
  Map<String, Double> shares() {
    return accounts.entrySet().stream()
        .filter(entry -> entry.getValue().seconds >= JUDGED_AFTER_SECONDS)
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, entry -> entry.getValue().held / entry.getValue().due));
  }
}
