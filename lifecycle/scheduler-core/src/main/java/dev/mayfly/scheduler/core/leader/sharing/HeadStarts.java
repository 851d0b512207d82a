package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lets a job that may be small go before all others, until it has shown that it is not.
 *
 * <p>The slot time is lent. An analyst may owe a few head starts' worth, and pays it back by
 * holding less than half an even share. So over time head starts take at most half of the cluster,
 * and cutting a big job into small ones gains nothing.
 */
final class HeadStarts {
  /** Every unfinished task is taken to need this much more. */
  private static final long TASK_MS = 1000;

  private static final int AT_ONCE = 3;
  private static final double PART_OF_EVEN_SHARE = 0.5;

  private final LeaderContext context;

  /** Slot time. No more than a second of the whole cluster, so that none waits long for another. */
  private final long allowanceMs;

  /** The jobs that have a head start, in order of arrival. */
  private final Set<JobQueue> ahead = new LinkedHashSet<>();

  /** Those that may be small and that any worker can run, whatever their analysts owe. */
  private final Set<JobQueue> small = new LinkedHashSet<>();

  /** The slot time that each analyst has yet to pay back. It outlasts the analyst's jobs. */
  private final Map<String, Double> owedMs = new HashMap<>();

  HeadStarts(LeaderContext context) {
    this.context = context;
    allowanceMs =
        Math.min(context.settings.headStart().toMillis(), 1000L * context.settings.slots());
  }

  /**
   * Of the jobs whose head start covers a waiting task, the one that would end first on a slot of
   * its own. So few tasks go before many, and no job is passed by those that come much later. An
   * analyst who already holds an even share goes after those who don't.
   */
  Optional<JobQueue> firstWaiting(int evenShare) {
    JobQueue first = null;
    for (JobQueue queue : ahead) {
      if (queue.waiting() > 0
          && (first == null || goesBefore(queue, first, evenShare))
          && queue.held < slots(queue)) {
        first = queue;
      }
    }
    return Optional.ofNullable(first);
  }

  private static boolean goesBefore(JobQueue one, JobQueue other, int evenShare) {
    boolean modest = one.analyst.held < evenShare;
    return modest == (other.analyst.held < evenShare) ? one.dueAtMs < other.dueAtMs : modest;
  }

  /** Those that lack slots which their head starts cover. */
  Stream<JobQueue> lacking() {
    return ahead.stream().filter(queue -> lack(queue) > 0);
  }

  int lack(JobQueue queue) {
    return queue.waiting() == 0 ? 0 : Math.min(queue.waiting(), slots(queue) - queue.held);
  }

  private static void setDue(JobQueue queue) {
    queue.dueAtMs = queue.job.submittedAtMs() + unfinished(queue.job) * TASK_MS;
  }

  /**
   * How many slots the job may take before all others. Each costs a job with its own code a start,
   * and another when it is given back, so it takes no more than it could keep for a task's time.
   */
  int slots(JobQueue queue) {
    if (!ahead.contains(queue) || queue.outranked()) {
      return 0;
    }
    return OwnCode.isIn(queue.job.spec().getJar())
        ? (int) Math.max(queue.held, Math.ceilDiv(spareMs(queue), TASK_MS))
        : Integer.MAX_VALUE;
  }

  boolean isSmall(JobQueue queue) {
    return small.contains(queue);
  }

  /** The first small job that waits, and passes a test. */
  Optional<JobQueue> firstSmall(Predicate<JobQueue> able) {
    return small.stream()
        .filter(queue -> queue.waiting() > 0 && able.test(queue) && !queue.outranked())
        .findFirst();
  }

  /** The slots that small jobs hold. */
  int held(WorkerClass workerClass) {
    return small.stream().mapToInt(queue -> queue.holds.of(workerClass)).sum();
  }

  void offer(JobQueue queue) {
    if (spareMs(queue) > 0 && !OwnCode.isIn(queue.job.spec().getJar())) {
      small.add(queue);
    }
    String analyst = queue.job.analyst();
    if (spareMs(queue) > 0 && owedMs.getOrDefault(analyst, 0.0) <= (AT_ONCE - 1) * allowanceMs) {
      owedMs.merge(analyst, (double) allowanceMs, Double::sum);
      ahead.add(queue);
      setDue(queue);
    }
  }

  /** Gives back what the job has not used. */
  void end(JobQueue queue) {
    small.remove(queue);
    if (ahead.remove(queue)) {
      owedMs.merge(queue.job.analyst(), (double) (queue.usedMs - allowanceMs), Double::sum);
    }
  }

  /** Counts the time since the last tick, given the analysts who have jobs. */
  void tick(Map<String, FairQueue.Analyst> analysts, long elapsedMs) {
    ahead.stream().filter(queue -> spareMs(queue) <= 0).toList().forEach(this::end);
    ahead.forEach(HeadStarts::setDue);
    small.removeIf(queue -> spareMs(queue) <= 0);
    double modest =
        PART_OF_EVEN_SHARE * context.settings.slots() / Math.max(analysts.size(), owedMs.size());
    owedMs.replaceAll(
        (name, owed) -> {
          FairQueue.Analyst analyst = analysts.get(name);
          return owed - Math.max(0, modest - (analyst == null ? 0 : analyst.held)) * elapsedMs;
        });
    owedMs.values().removeIf(owed -> owed <= 0);
  }

  private long spareMs(JobQueue queue) {
    return allowanceMs - queue.usedMs - unfinished(queue.job) * TASK_MS;
  }

  private static long unfinished(Job job) {
    long tasks = 0;
    for (Stage stage : job.stages()) {
      tasks += stage.taskCount() - stage.finishedCount();
    }
    return tasks;
  }
}
