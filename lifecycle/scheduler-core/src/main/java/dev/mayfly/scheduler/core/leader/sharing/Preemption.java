package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Takes slots back from jobs that hold more than their share: at a checkpoint, or without one from
 * an attempt that is blocked in a call and so cannot save.
 */
public final class Preemption {
  /** An attempt runs at least this long, so that short tasks give up their slots by finishing. */
  private static final long SHORTEST_TURN_MS = 500;

  /** The same while a job with a head start waits. In a burst, most attempts are young. */
  private static final long URGENT_TURN_MS = 100;

  /** Those that can save go first, by the size of their state, and then the youngest. */
  private static final Comparator<LiveAttempt> CHEAPEST_FIRST =
      Comparator.comparing((LiveAttempt each) -> each.blockedMs() >= SHORTEST_TURN_MS)
          .thenComparingLong(each -> stateBytes(each.lease))
          .thenComparingLong(each -> -each.lease.token());

  private final LeaderContext context;
  private final FairQueue queue;
  private final Executors executors;

  public Preemption(LeaderContext context, FairQueue queue, Executors executors) {
    this.context = context;
    this.queue = queue;
    this.executors = executors;
  }

  /** Sets each job's share of {@code capacity} slots, and asks for yields from those above it. */
  public void rebalance(int capacity) {
    if (queue.waiting() == 0 || queue.held() + queue.waiting() <= capacity) {
      queue.analysts().forEach(each -> each.jobs.forEach(job -> job.share = Integer.MAX_VALUE));
      return;
    }
    Map<JobQueue, Integer> shares = divide(Math.max(capacity, queue.held()));
    // A slot that is not in hand may be a cold start away, or held by a zombie.
    boolean urgent = queue.urgent();
    Map<JobQueue, Integer> inHand = urgent ? divide(queue.held()) : shares;
    Set<Long> spared = spared(shares.keySet(), urgent ? Math.ceilDiv(capacity, 2) : shares.size());
    shares.forEach(
        (job, share) -> {
          job.share = share;
          // A dedicated worker that yields can only be replaced, which is a cold start too.
          int kept = OwnCode.isIn(job.job.spec().getJar()) ? share : inHand.getOrDefault(job, 0);
          if (job.held > kept) {
            shrink(job, job.held - kept, urgent, spared);
          }
        });
  }

  /**
   * The tokens of attempts that are not evicted, so that a job of long calls always gets on: each
   * job's oldest, and of those the oldest {@code most}.
   */
  private static Set<Long> spared(Set<JobQueue> jobs, int most) {
    return jobs.stream()
        .flatMap(
            each ->
                each.job.stages().stream()
                    .flatMap(Stage::attempts)
                    .map(Lease::token)
                    .min(Comparator.naturalOrder())
                    .stream())
        .sorted()
        .limit(most)
        .collect(Collectors.toSet());
  }

  /** Shares slots among analysts, and then among each one's jobs in order of priority. */
  private Map<JobQueue, Integer> divide(int slots) {
    List<List<JobQueue>> analysts = queue.analysts().stream().map(each -> each.jobs).toList();
    List<Shares.Claim> totals =
        analysts.stream()
            .map(jobs -> jobs.stream().map(queue::claim).reduce(Shares.Claim::plus).orElseThrow())
            .toList();
    int[] shares = Shares.of(slots, totals);
    Map<JobQueue, Integer> byJob = new LinkedHashMap<>();
    for (int i = 0; i < shares.length; i++) {
      int left = shares[i];
      for (List<JobQueue> equals : byPriority(analysts.get(i))) {
        int[] jobShares = Shares.of(left, equals.stream().map(queue::claim).toList());
        for (int j = 0; j < jobShares.length; j++) {
          byJob.put(equals.get(j), jobShares[j]);
          left = Math.max(0, left - jobShares[j]);
        }
      }
    }
    return byJob;
  }

  private static Collection<List<JobQueue>> byPriority(List<JobQueue> jobs) {
    return jobs.stream()
        .collect(Collectors.groupingBy(JobQueue::priority, TreeMap::new, Collectors.toList()))
        .descendingMap()
        .values();
  }

  private void shrink(JobQueue job, int excess, boolean urgent, Set<Long> spared) {
    List<LiveAttempt> attempts =
        job.job.stages().stream()
            .flatMap(Stage::attempts)
            .map(executors::holder)
            .filter(holder -> holder.responsive() && holder.worksFor() != null)
            .map(ExecutorProxy::attempt)
            .filter(Objects::nonNull)
            .toList();
    long leaving =
        attempts.stream().filter(each -> each.state() != LiveAttempt.State.WORKING).count();
    attempts.stream()
        .filter(each -> each.state() == LiveAttempt.State.WORKING)
        .filter(
            each -> context.since(each.startedAtMs) >= (urgent ? URGENT_TURN_MS : SHORTEST_TURN_MS))
        .sorted(CHEAPEST_FIRST)
        .limit(Math.max(0, excess - leaving))
        .forEach(each -> executors.holder(each.lease).requestYield());
    attempts.stream()
        .filter(each -> !spared.contains(each.lease.token()) && outstays(each, urgent))
        .limit(Math.max(0, excess - attempts.stream().filter(each -> !each.running()).count()))
        .forEach(
            each ->
                executors
                    .holder(each.lease)
                    .revoke(
                        Ending.EVICTED, "another job needed its slot while it was in a long call"));
  }

  /**
   * Whether a blocked attempt has been waited for long enough: as long as the work that would be
   * lost, up to a lease. A small job does not wait for one that was blocked before it was asked.
   */
  private boolean outstays(LiveAttempt attempt, boolean urgent) {
    if (attempt.state() != LiveAttempt.State.YIELDING || attempt.blockedMs() < SHORTEST_TURN_MS) {
      return false;
    }
    long waitedMs = context.since(attempt.enteredAtMs());
    long worthMs =
        Math.min(attempt.enteredAtMs() - attempt.savedAtMs(), context.settings.lease().toMillis());
    return Math.min(waitedMs, attempt.blockedMs()) >= worthMs
        || (urgent && waitedMs >= URGENT_TURN_MS && attempt.blockedMs() > waitedMs);
  }

  /** A guide to what it costs to move a task. */
  private static long stateBytes(Lease lease) {
    Checkpoint head = lease.task().head();
    return head == null
        ? 0
        : head.getState().getStored().getLength()
            + head.getKeptList().stream().mapToLong(ObjectRef::getSize).sum();
  }
}
