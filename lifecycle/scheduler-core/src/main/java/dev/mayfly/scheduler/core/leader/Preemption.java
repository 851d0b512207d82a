package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Takes slots back, at a checkpoint, from jobs that hold more than their share. */
final class Preemption {
  /** An attempt runs at least this long, so that short tasks give up their slots by finishing. */
  private static final long SHORTEST_TURN_MS = 500;

  /** The same while a job with a head start waits. In a burst, most attempts are young. */
  private static final long URGENT_TURN_MS = 100;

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
    if (queue.waiting() == 0 || queue.held() + queue.waiting() <= capacity) {
      return;
    }
    List<List<JobQueue>> analysts = queue.analysts().stream().map(each -> each.jobs).toList();
    List<Shares.Claim> totals =
        analysts.stream()
            .map(jobs -> jobs.stream().map(queue::claim).reduce(Shares.Claim::plus).orElseThrow())
            .toList();
    // A slot that is not in hand may be a cold start away, or held by a zombie.
    boolean urgent = queue.urgent();
    int[] shares = Shares.of(urgent ? queue.held() : Math.max(capacity, queue.held()), totals);
    long turnMs = urgent ? URGENT_TURN_MS : SHORTEST_TURN_MS;
    for (int i = 0; i < shares.length; i++) {
      List<JobQueue> jobs = analysts.get(i);
      int[] jobShares = Shares.of(shares[i], jobs.stream().map(queue::claim).toList());
      for (int j = 0; j < jobShares.length; j++) {
        if (jobs.get(j).held > jobShares[j]) {
          shrink(jobs.get(j), jobs.get(j).held - jobShares[j], turnMs);
        }
      }
    }
  }

  private void shrink(JobQueue job, int excess, long turnMs) {
    List<Lease> candidates = new ArrayList<>();
    int wanted = excess;
    for (Stage stage : job.job.stages()) {
      for (Lease lease : stage.leases()) {
        ExecutorProxy holder = executors.holder(lease);
        LiveAttempt attempt = holder.attempt;
        if (attempt == null || attempt.released || !holder.responsive()) {
          continue;
        }
        if (!attempt.settled()) {
          wanted--;
        } else if (term.since(attempt.startedAtMs) >= turnMs) {
          candidates.add(lease);
        }
      }
    }
    candidates.stream()
        .sorted(Comparator.comparingLong(Preemption::stateBytes))
        .limit(Math.max(0, wanted))
        .forEach(lease -> executors.holder(lease).requestYield());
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
