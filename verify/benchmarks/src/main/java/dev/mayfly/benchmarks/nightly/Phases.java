package dev.mayfly.benchmarks.nightly;

import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a paced job's leases came to, beyond its table of times. Times are seconds since its submit.
 */
record Phases(JobStatus job, List<Attempt> attempts) {

  /** The seconds of all attempts together. The rest of the bill is starts, waits and zombies. */
  double leased() {
    return attempts.stream()
        .mapToDouble(each -> seconds(each.endedAt()) - seconds(each.startedAt()))
        .sum();
  }

  /** When the first stage's last planned task was granted, after which slots fall idle. */
  double queueEmpty(int plannedTasks) {
    return attempts.stream()
        .filter(
            each -> each.stage() == 0 && each.task() < plannedTasks && each.startPosition() == 0)
        .collect(Collectors.toMap(Attempt::task, each -> seconds(each.startedAt()), Math::min))
        .values()
        .stream()
        .max(Double::compare)
        .orElse(0.0);
  }

  Map<String, Long> endings() {
    return attempts.stream()
        .collect(
            Collectors.groupingBy(
                each -> String.valueOf(each.ending()), TreeMap::new, Collectors.counting()));
  }

  /** For each way of losing a lease, the seconds from its last checkpoint to its end. */
  Map<String, Long> unsavedByEnding() {
    Map<String, Long> millis = new TreeMap<>();
    for (Attempt each : attempts) {
      long savedAt = each.checkpoints().isEmpty() ? each.startedAt() : each.checkpoints().getLast();
      millis.merge(String.valueOf(each.ending()), each.endedAt() - savedAt, Long::sum);
    }
    millis.keySet().removeIf("finished"::equalsIgnoreCase);
    millis.replaceAll((_, sum) -> sum / 1000);
    millis.values().removeIf(seconds -> seconds == 0);
    return millis;
  }

  String describe(Attempt attempt) {
    return String.format(
        Locale.ROOT,
        "attempt %d of task %d.%d: %.1f-%.1f s %s, saved at %s",
        attempt.token(),
        attempt.stage(),
        attempt.task(),
        seconds(attempt.startedAt()),
        seconds(attempt.endedAt()),
        attempt.ending(),
        attempt.checkpoints().stream().map(this::seconds).toList());
  }

  String describe(InvocationView run) {
    var last = run.attempt();
    return String.format(
        Locale.ROOT,
        "%s %s: invoked at %.1f s, ran %.1f-%.1f s, %s after attempt %s",
        run.cold() ? "cold" : "warm",
        run.origin(),
        seconds(run.invokedAt()),
        seconds(run.startedAt()),
        seconds(run.endedAt()),
        run.ending(),
        last == null ? "none" : last.token());
  }

  private double seconds(long atMs) {
    return (double) (atMs - job.submittedAt()) / 1000;
  }
}
