package dev.mayfly.scheduler.core.leader;

import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.rules.PlanLoad;
import dev.mayfly.scheduler.core.state.statements.KeySend;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps small queries and small writes, which are many, from pushing other jobs out of the history.
 */
public final class JobHistory {
  private static final long SMALL_WORKER_MS = 60_000;

  /** Each has its own room. When memory is short, they go in this order. */
  enum Kind {
    SMALL_QUERY,
    SMALL_WRITE,
    OTHER
  }

  private JobHistory() {}

  /** A write that has failed counts as any other job, since somebody will want to know why. */
  static Kind kindOf(Job job) {
    if (isSmallQuery(job)) {
      return Kind.SMALL_QUERY;
    }
    return job.state() == JobState.SUCCEEDED
            && job.commit().hasRows()
            && job.tally(Tally.WORKER_MILLIS) < SMALL_WORKER_MS
        ? Kind.SMALL_WRITE
        : Kind.OTHER;
  }

  /** The reservation with which a gateway closes a statement that it did not run counts as one. */
  private static boolean isSmallQuery(Job job) {
    return job.output().startsWith(GatewayKeys.RESULTS)
        && !KeySend.isKeptBy(job)
        && job.tally(Tally.WORKER_MILLIS) < SMALL_WORKER_MS;
  }

  /**
   * Whether it is a small query that was answered from the log, with no write and no second attempt
   * on record. Its timeline is not stored. That alone does not show that its folder is empty.
   */
  public static boolean isFleeting(Job job) {
    return job.wasAnswered()
        && isSmallQuery(job)
        && job.tally(Tally.STORAGE_WRITES) == 0
        && job.tally(Tally.GRANTS) == PlanLoad.tasks(job);
  }

  /**
   * How long to wait between two walks through the whole history, so that they take 1% of the time.
   */
  static long pauseMs(State state) {
    return state.jobs().size() / 5;
  }

  /** The ended jobs beyond the newest {@code most} of each kind. */
  static Set<Job> beyond(int most, Collection<Job> oldestFirst) {
    Set<Job> excess = new HashSet<>();
    oldestFirst.stream()
        .filter(job -> job.state().ended())
        .collect(Collectors.groupingBy(JobHistory::kindOf))
        .values()
        .forEach(kind -> excess.addAll(kind.subList(0, Math.max(0, kind.size() - most))));
    return excess;
  }
}
