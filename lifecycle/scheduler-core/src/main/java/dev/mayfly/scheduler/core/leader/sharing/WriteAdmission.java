package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.Writing;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt.Writes;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Gives attempts their turns to make large writes, to each job in rotation. Tasks of one length end
 * together, and a store that is offered far more than it can take loses uploads instead of queueing
 * them. Turns only pace: no write's safety depends on them, so they are not logged.
 */
public final class WriteAdmission {
  private record Waiter(ExecutorProxy proxy, long sinceMs) {}

  private record Turn(ExecutorProxy proxy, double firstRound) {}

  /** A write that so many rounds have passed is not waiting for its share. */
  private static final int ROUNDS = 6;

  /** By the parts of a merge, and its share of the reads of what that writes. */
  private static final double READS_FOR_A_SEGMENT = 6;

  /** Hosts that are short of cores also make runs of slow writes, but none that take this long. */
  private static final double OVERLOADED_SECONDS = 0.8;

  private final LeaderContext context;
  private final WriteLimit limit;
  private final Throughput throughput = new Throughput();
  private final Map<LiveAttempt, Turn> writers = new HashMap<>();

  /** The job that was served longest ago is first. No queue is empty. */
  private final SequencedMap<Job, SequencedMap<LiveAttempt, Waiter>> queues = new LinkedHashMap<>();

  /** A round has passed when as many turns have ended as run at once. */
  private double round;

  private long fullAtMs;

  /** Whether writers have had to wait for the store since it was first found full. */
  private boolean overloaded;

  public WriteAdmission(LeaderContext context) {
    this.context = context;
    limit = new WriteLimit(1 + context.settings.speeds().scratchBuckets());
  }

  /** Takes a worker's word for where its attempt's turn stands. */
  public void told(ExecutorProxy proxy, LiveAttempt attempt, Writing writing) {
    if (writing.getState() == Writing.State.WAITS) {
      if (writers.containsKey(attempt)) {
        // The answer was lost with a connection.
        proxy.tellToWrite(attempt, limit.usualBytesPerSecond());
      } else {
        SequencedMap<LiveAttempt, Waiter> queue =
            queues.computeIfAbsent(attempt.lease.task().job(), _ -> new LinkedHashMap<>());
        queue.putIfAbsent(attempt, new Waiter(proxy, context.nowMs()));
        if (attempt.lease.task().merge() != null) {
          // Its output has yet to be merged in turn, and all that it has read counts only with it.
          queue.putFirst(attempt, queue.get(attempt));
        }
        admit();
      }
    } else if (writing.getState() == Writing.State.WRITES) {
      leaveQueue(attempt);
      writers.put(attempt, new Turn(proxy, round));
    } else {
      double seconds = (double) writing.getMicros() / 1e6;
      if (writing.getBytes() > 0
          && seconds > 0
          && limit.turnEnded((double) writing.getBytes(), seconds, writers.size())) {
        fullAtMs = context.nowMs();
        overloaded |= limit.usualSeconds() + longestWaitSeconds() >= OVERLOADED_SECONDS;
      }
      round += writing.getBytes() > 0 ? 1.0 / Math.max(1, writers.size()) : 0;
      ended(attempt);
    }
  }

  /** A checkpoint has come with these new segments. Small ones took no turn. */
  public void committed(List<ObjectRef> segments) {
    segments.stream()
        .filter(each -> each.getContent().isEmpty())
        .forEach(each -> throughput.add((double) each.getSize(), context.nowMs()));
  }

  /** The speed of the fastest turn so far, which shows what links and the store can do. */
  public long fastestBytesPerSecond() {
    return (long) limit.fastest();
  }

  /** What requests and bytes take of the store's time. */
  public StoreCost cost() {
    StoreCost declared = StoreCost.of(context.settings.speeds());
    if (!overloaded || Double.isInfinite(limit.capacity())) {
      return declared;
    }
    Throughput.Rate most = throughput.atLeast(new Throughput.Rate(0, limit.capacity()));
    // The busiest second may have had only tiny segments.
    return declared.filledBy(most.writes(), Math.max(most.bytes(), limit.capacity()));
  }

  /** What the last few turns wrote, each. */
  public double usualBytes() {
    return limit.usualBytes();
  }

  /** What the store takes for a segment of this size, to write it and to read it. */
  public double storeSecondsForASegment(double bytes) {
    return cost().toWrite(1, bytes) + cost().toRead(READS_FOR_A_SEGMENT, bytes);
  }

  /** For how long the first in line has waited for its turn, or zero if nobody waits. */
  public double longestWaitSeconds() {
    return queues.values().stream()
        .mapToDouble(
            queue -> (double) context.since(queue.firstEntry().getValue().sinceMs()) / 1000)
        .max()
        .orElse(0);
  }

  private int waiting() {
    return queues.values().stream().mapToInt(Map::size).sum();
  }

  /** How many more attempts may be asked to write in a moment, without a queue that grows. */
  public int room() {
    return Math.max(0, limit.writers() / 2 - waiting());
  }

  /** Gives away the turns of workers that have gone quiet, and may be gone. */
  public void tick() {
    writers.values().removeIf(turn -> !turn.proxy().responsive());
    if (context.since(fullAtMs) > context.settings.workerLifetime().toMillis()) {
      limit.forgetCapacity();
      overloaded = false;
    }
    admit();
  }

  /** The attempt, or its turn, is over. */
  public void ended(LiveAttempt attempt) {
    leaveQueue(attempt);
    writers.remove(attempt);
    admit();
  }

  /** With {@code awaitsStorage}, its worker says that a request stands still. */
  public Writes writesOf(LiveAttempt attempt, boolean awaitsStorage) {
    Turn turn = writers.get(attempt);
    if (turn != null && awaitsStorage && round - turn.firstRound() > ROUNDS) {
      return Writes.HUNG;
    }
    Map<LiveAttempt, Waiter> queue = queues.get(attempt.lease.task().job());
    boolean heldUp = turn != null ? !queues.isEmpty() : queue != null && queue.containsKey(attempt);
    return heldUp ? Writes.HELD_UP : Writes.FREE;
  }

  private void leaveQueue(LiveAttempt attempt) {
    queues.computeIfPresent(
        attempt.lease.task().job(),
        (_, queue) -> {
          queue.remove(attempt);
          return queue.isEmpty() ? null : queue;
        });
  }

  private void admit() {
    while (!queues.isEmpty() && writers.size() < limit.writers()) {
      var queue = queues.pollFirstEntry();
      var next = queue.getValue().pollFirstEntry();
      if (!queue.getValue().isEmpty()) {
        queues.putLast(queue.getKey(), queue.getValue());
      }
      writers.put(next.getKey(), new Turn(next.getValue().proxy(), round));
      next.getValue().proxy().tellToWrite(next.getKey(), limit.usualBytesPerSecond());
      double waited = (double) context.since(next.getValue().sinceMs()) / 1000;
      context.emit(new Effect.Measured(Metric.STORE_WAIT, "write", waited));
    }
  }
}
