package dev.mayfly.scheduler.core.leader;

import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.KeySend;
import dev.mayfly.scheduler.core.state.Tally;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps gateways' small queries, which are many, from pushing other jobs out of the history. */
final class JobHistory {
  private static final long SMALL_WORKER_MS = 60_000;

  private JobHistory() {}

  /** The reservation with which a gateway closes a statement that it did not run counts as one. */
  static boolean isSmallQuery(Job job) {
    return job.output().startsWith(GatewayKeys.RESULTS)
        && !KeySend.isKeptBy(job)
        && job.tally(Tally.WORKER_MILLIS) < SMALL_WORKER_MS;
  }

  /** The ended jobs beyond the newest {@code most} small queries, and as many others. */
  static Set<Job> beyond(int most, Collection<Job> oldestFirst) {
    Set<Job> excess = new HashSet<>();
    oldestFirst.stream()
        .filter(job -> job.state().ended())
        .collect(Collectors.partitioningBy(JobHistory::isSmallQuery))
        .values()
        .forEach(kind -> excess.addAll(kind.subList(0, Math.max(0, kind.size() - most))));
    return excess;
  }
}
