package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Takes slots back, at a checkpoint, from jobs that hold more than their share. */
final class Preemption {
  /** An attempt runs at least this long, so that short tasks give up their slots by finishing. */
  private static final long SHORTEST_TURN_MS = 500;

  private final Term term;
  private final FairQueue queue;
  private final Executors executors;

  Preemption(Term term, FairQueue queue, Executors executors) {
    this.term = term;
    this.queue = queue;
    this.executors = executors;
  }

  /** Asks for yields until {@code capacity} slots would be shared fairly. */
  void rebalance(int capacity) {
    List<FairQueue.Analyst> analysts = List.copyOf(queue.analysts());
    if (queue.waiting() == 0 || queue.held() + queue.waiting() <= capacity) {
      return;
    }
    int[] shares =
        shares(Math.max(capacity, queue.held()), analysts, each -> each.held, each -> each.waiting);
    for (int i = 0; i < shares.length; i++) {
      List<JobQueue> jobs = analysts.get(i).jobs;
      int[] jobShares = shares(shares[i], jobs, each -> each.held, JobQueue::waiting);
      for (int j = 0; j < jobShares.length; j++) {
        if (jobs.get(j).held > jobShares[j]) {
          shrink(jobs.get(j), jobs.get(j).held - jobShares[j]);
        }
      }
    }
  }

  /**
   * Max-min fair shares in whole slots. What does not divide evenly stays with those who hold the
   * most, so that no slot moves between equals.
   */
  static <T> int[] shares(
      int slots, List<T> claims, ToIntFunction<T> held, ToIntFunction<T> waiting) {
    int[] demand =
        claims.stream()
            .mapToInt(each -> held.applyAsInt(each) + waiting.applyAsInt(each))
            .toArray();
    int level = 0;
    for (int step = Integer.highestOneBit(slots); step > 0; step /= 2) {
      int higher = level + step;
      if (Arrays.stream(demand).mapToLong(each -> Math.min(each, higher)).sum() <= slots) {
        level = higher;
      }
    }
    int even = level;
    int[] shares = Arrays.stream(demand).map(each -> Math.min(each, even)).toArray();
    IntStream.range(0, demand.length)
        .filter(i -> demand[i] > even)
        .boxed()
        .sorted(Comparator.comparingInt(i -> -held.applyAsInt(claims.get(i))))
        .limit(slots - Arrays.stream(shares).sum())
        .forEach(i -> shares[i]++);
    return shares;
  }

  private void shrink(JobQueue job, int excess) {
    List<Lease> candidates = new ArrayList<>();
    int wanted = excess;
    for (Stage stage : job.job.stages()) {
      for (Lease lease : stage.leases()) {
        ExecutorProxy holder = executors.holder(lease);
        LiveAttempt attempt = holder.attempt;
        if (attempt == null || attempt.released || !responsive(holder)) {
          continue;
        }
        if (!attempt.settled()) {
          wanted--;
        } else if (term.since(attempt.startedAtMs) >= SHORTEST_TURN_MS) {
          candidates.add(lease);
        }
      }
    }
    candidates.stream()
        .sorted(Comparator.comparingLong(Preemption::stateBytes))
        .limit(Math.max(0, wanted))
        .forEach(lease -> executors.holder(lease).requestYield());
  }

  private boolean responsive(ExecutorProxy proxy) {
    return proxy.connected()
        && term.since(proxy.heardAtMs) <= 2 * term.settings.heartbeat().toMillis();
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
