package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.core.state.Job;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets a job that may be small go before all others, until it has shown that it is not.
 *
 * <p>An analyst can have a few head starts at once, and earns them back at half an even share of
 * the slots. So over time they take at most half of the cluster, and cutting a big job into small
 * ones gains nothing.
 */
final class HeadStarts {
  /** Every unfinished task is taken to need this much more. */
  private static final long TASK_MS = 1000;

  private static final int AT_ONCE = 3;
  private static final double PART_OF_EVEN_SHARE = 0.5;

  private final Term term;

  /** Slot time. No more than a second of the whole cluster, so that none waits long for another. */
  private final long allowanceMs;

  /** In order of arrival, with the slot time that each has used. */
  private final Map<JobQueue, Long> usedMs = new LinkedHashMap<>();

  /** The slot time that each analyst has yet to earn back. It outlasts the analyst's jobs. */
  private final Map<String, Double> owedMs = new HashMap<>();

  private long tickedAtMs;

  HeadStarts(Term term) {
    this.term = term;
    allowanceMs = Math.min(term.settings.headStart().toMillis(), 1000L * term.settings.slots());
  }

  /** The jobs that have a head start, oldest first. */
  Collection<JobQueue> jobs() {
    return usedMs.keySet();
  }

  boolean has(JobQueue queue) {
    return usedMs.containsKey(queue);
  }

  void offer(JobQueue queue) {
    String analyst = queue.job.analyst();
    if (fits(queue.job, 0) && owedMs.getOrDefault(analyst, 0.0) <= (AT_ONCE - 1) * allowanceMs) {
      owedMs.merge(analyst, (double) allowanceMs, Double::sum);
      usedMs.put(queue, 0L);
    }
  }

  void end(JobQueue queue) {
    usedMs.remove(queue);
  }

  /** Counts the time since the last tick, in which this many analysts had jobs. */
  void tick(int analysts) {
    long elapsedMs = term.since(tickedAtMs);
    tickedAtMs = term.nowMs();
    usedMs.replaceAll((queue, used) -> used + queue.held * elapsedMs);
    usedMs.entrySet().removeIf(entry -> !fits(entry.getKey().job, entry.getValue()));
    double earnedMs =
        PART_OF_EVEN_SHARE * term.settings.slots() * elapsedMs / Math.max(analysts, owedMs.size());
    owedMs.replaceAll((_, owed) -> owed - earnedMs);
    owedMs.values().removeIf(owed -> owed <= 0);
  }

  private boolean fits(Job job, long used) {
    long unfinished =
        job.stages().stream().mapToLong(stage -> stage.taskCount() - stage.finishedCount()).sum();
    return used + unfinished * TASK_MS < allowanceMs;
  }
}
