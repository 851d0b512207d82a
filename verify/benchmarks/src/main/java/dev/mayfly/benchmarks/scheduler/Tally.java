package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.proto.Grant;
import dev.mayfly.proto.LeaseRef;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** What simulated workers were granted and were told is durable. Thread-safe. */
final class Tally {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Map<String, BitSet> acknowledged = new HashMap<>();
  private final Map<String, BitSet> results = new HashMap<>();
  private final List<Runnable> held = new ArrayList<>();
  private IntPredicate holding = _ -> false;
  private boolean holdsLastStage;
  private final Set<SimulatedWorker> atWork = new HashSet<>();
  private long starts;
  private long wrong;
  private Instant lastWelcome = Instant.EPOCH;
  private final LongAccumulator latestWakeMs = new LongAccumulator(Math::max, 0);
  private final LongAdder lackedSockets = new LongAdder();

  /** Those of each bundle of a {@link LargeShuffle}. At zero, tasks commit no segments. */
  volatile int segmentsEach;

  /** How long a position takes. Zero for the tasks of {@link NoOpJob}. */
  volatile Duration step = Duration.ZERO;

  void wokeLate(Duration by) {
    latestWakeMs.accumulate(by.toMillis());
  }

  synchronized void holderWelcomed() {
    lastWelcome = Instant.now();
  }

  /**
   * From a time until the holder of a lease was last welcomed back. A new leader's own word comes
   * later, since it first checks the bucket and then answers behind the crowd.
   */
  synchronized double secondsUntilLastWelcome(Instant from) {
    return (double) Duration.between(from, lastWelcome).toMillis() / 1000;
  }

  /** Says whether a worker is running a paced task. */
  synchronized void setAtWork(SimulatedWorker worker, boolean works) {
    var _ = works ? atWork.add(worker) : atWork.remove(worker);
    starts += works ? 1 : 0;
  }

  synchronized int atWork() {
    return atWork.size();
  }

  /** How many paced attempts have begun. */
  synchronized long starts() {
    return starts;
  }

  void awaitStarts(long count) throws IOException, InterruptedException {
    await(() -> starts >= count, "never began " + count + " attempts");
  }

  void lackedASocket() {
    lackedSockets.increment();
  }

  /** The dials for which the process had no descriptor, since the last call. */
  long takeLackedSockets() {
    return lackedSockets.sumThenReset();
  }

  /** The most that a worker's timer has been late since the last call. */
  Duration takeLateness() {
    return Duration.ofMillis(latestWakeMs.getThenReset());
  }

  /** Takes how many positions a task's attempts have covered between them, by its saved state. */
  synchronized void covered(Grant grant, long positions) {
    results
        .computeIfAbsent(grant.getLease().getJob(), _ -> new BitSet())
        .set(grant.getLease().getTask());
    wrong += positions == grant.getEnd() - grant.getStart() ? 0 : 1;
  }

  /** Takes a grant of a task from {@link NoOpJob#of}, and finishes it unless it is to be held. */
  synchronized void started(Grant grant, Runnable finish) {
    int task = grant.getLease().getTask();
    wrong += grant.getStart() == task && grant.getEnd() == task + 1L ? 0 : 1;
    if (holding.test(task) || (holdsLastStage && !grant.getIntermediate())) {
      held.add(finish);
    } else {
      finish.run();
    }
  }

  synchronized void acknowledged(LeaseRef lease) {
    BitSet tasks = acknowledged.computeIfAbsent(lease.getJob(), _ -> new BitSet());
    wrong += tasks.get(lease.getTask()) ? 1 : 0;
    tasks.set(lease.getTask());
  }

  /** From now on, workers keep the tasks with these indexes until {@link #release}. */
  synchronized void hold(IntPredicate tasks) {
    holding = tasks;
  }

  synchronized void holdLastStage() {
    holdsLastStage = true;
  }

  synchronized void release() {
    holdsLastStage = false;
    holding = _ -> false;
    held.forEach(Runnable::run);
    held.clear();
  }

  void awaitHeld(int tasks) throws IOException, InterruptedException {
    await(() -> held.size() >= tasks, "never had " + tasks + " tasks at once");
  }

  void awaitAcknowledged(String job, int tasks) throws IOException, InterruptedException {
    await(
        () -> acknowledged.getOrDefault(job, new BitSet()).cardinality() >= tasks,
        "were not told that " + tasks + " results of job " + job + " are durable");
  }

  /** Fails unless each of a job's tasks was granted as planned and acknowledged exactly once. */
  void check(String job, int tasks) throws IOException, InterruptedException {
    awaitAcknowledged(job, tasks);
    synchronized (this) {
      if (wrong > 0 || Objects.requireNonNull(acknowledged.remove(job)).length() != tasks) {
        throw new IOException("a task was committed twice, or granted with another's range");
      }
    }
  }

  /**
   * Fails unless each task of a paced job has a result that covers it, and none was acknowledged
   * twice. An acknowledgement may die with a leader.
   */
  synchronized void checkResults(String job, int tasks) throws IOException {
    if (wrong > 0 || results.getOrDefault(job, new BitSet()).cardinality() != tasks) {
      throw new IOException("a task was committed twice, or its input was not covered once");
    }
  }

  private synchronized void await(BooleanSupplier condition, String problem)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (!condition.getAsBoolean()) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException("the simulated workers " + problem);
      }
      wait(10);
    }
  }
}
