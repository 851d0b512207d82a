package dev.mayfly.worker.lease;

import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ObjectRef;
import java.time.Duration;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/** Learns what one attempt's checkpoints cost, and from that how often to take them. */
final class CheckpointPacer {
  /** Holds 3,000 workers to 600 checkpoints a second, unless workers are being lost often. */
  private static final Duration FLOOR = Duration.ofSeconds(5);

  private static final Duration SHORTEST = Duration.ofSeconds(1);

  /** The work that a log record, or an object that others must read, is worth. */
  private static final Duration REQUEST_COST = Duration.ofMillis(25);

  private static final Duration ASSUMED_TIME_TO_LOSS = Duration.ofMinutes(30);

  /** About half of a Lambda sandbox's bandwidth. Used until a save has been timed. */
  private static final double ASSUMED_BYTES_PER_SECOND = 40e6;

  /**
   * A stage ends with its unluckiest task, which the mean loss in Young's formula ignores. So in
   * its last wave, checkpoints may always take one part in this many of the time.
   */
  private static final int AFFORDABLE_PARTS = 100;

  /** Where no others can share the redo, they may take ten times that to bound it to this. */
  private static final Duration LONGEST_REDO = Duration.ofSeconds(10);

  /** With less state than this takes to move, a restore's time is mostly spent on other things. */
  private static final Duration WORTH_TIMING = Duration.ofMillis(500);

  /** How many times longer than reading an object it may take to write it durably. */
  private static final int WRITE_TO_READ_TIME = 4;

  private final Duration timeToLoss;
  private final boolean hasSlack;
  private final boolean whole;
  private final boolean alone;
  private final Duration floor;
  private final Duration ceiling;
  private final RandomGenerator random;
  private long bytes;
  private Duration cost;
  private Duration saveTime;
  private Duration lastPause = LONGEST_REDO;

  /** The shorter of the last two pauses, since one may have met a collection or a compiler. */
  private Duration usualPause;

  private Duration lastSaveTook = Duration.ZERO;
  private Duration measuredAt = Duration.ZERO;

  CheckpointPacer(Grant grant, Duration lifetime, RandomGenerator random) {
    this.random = random;
    hasSlack = grant.getHasSlack();
    whole = grant.getWhole();
    alone = grant.getAlone();
    // A first attempt may be short, and must not stop early for a pause of unknown length.
    usualPause = grant.hasHead() ? Duration.ZERO : LONGEST_REDO;
    long told = grant.getMeanTimeToLossMs();
    timeToLoss = told > 0 ? Duration.ofMillis(told) : ASSUMED_TIME_TO_LOSS;
    // A few checkpoints in each life keep the estimate for its hand-off current.
    ceiling = DurationMath.part(lifetime, 3);
    floor = DurationMath.min(FLOOR, ceiling);
    bytes = grant.getHead().getState().getStored().getLength();
    for (ObjectRef kept : grant.getHead().getKeptList()) {
      bytes += kept.getSize();
    }
    // Kept objects are not written again.
    long stateBytes = grant.getHead().getState().getStored().getLength();
    saveTime = DurationMath.ofSeconds((double) stateBytes / expectedBytesPerSecond(grant));
    cost = transferTime(stateBytes).plus(DurationMath.scale(REQUEST_COST, 3));
  }

  /** The speed to allow for in a hand-off, until the attempt has timed a write of its own. */
  static double expectedBytesPerSecond(Grant grant) {
    return DoubleStream.of(
            ASSUMED_BYTES_PER_SECOND,
            grant.getSpeeds().getLinkBytesPerSecond(),
            (double) grant.getFastestBytesPerSecond())
        .filter(known -> known > 0)
        .min()
        .orElseThrow();
  }

  private static Duration transferTime(long bytes) {
    return DurationMath.ofSeconds(bytes / ASSUMED_BYTES_PER_SECOND);
  }

  /** The size of the state, as last seen. */
  long bytes() {
    return bytes;
  }

  /** How long the next checkpoint should take, from asking for it until it is durable. */
  Duration saveTime() {
    return saveTime;
  }

  /** Corrects the guess at a large state's save time by how long that state took to load. */
  void timedRestore(Duration restoring) {
    if (saveTime.compareTo(WORTH_TIMING) >= 0) {
      saveTime =
          DurationMath.clamp(
              saveTime, restoring, DurationMath.scale(restoring, WRITE_TO_READ_TIME));
    }
  }

  /** Returns when the first checkpoint is due. */
  Duration restored(Duration now, Duration handOffAt) {
    measuredAt = now;
    // The state's size is unknown until it is saved once, so do that with time to spare.
    Duration halfway = DurationMath.max(DurationMath.part(handOffAt.minus(now), 2), floor);
    return now.plus(DurationMath.min(interval(), halfway));
  }

  /** Takes in a checkpoint that was asked for at {@code askedAt}. Returns when the next is due. */
  Duration measured(Saved saved, Duration askedAt, Duration now) {
    // An upload does not stop the task, but thousands of them at once can fill the store's links.
    cost =
        saved
            .pause()
            .plus(transferTime(saved.bytes()))
            .plus(DurationMath.scale(REQUEST_COST, saved.objects() + 1));
    usualPause = DurationMath.min(lastPause, saved.pause());
    lastPause = saved.pause();
    lastSaveTook = now.minus(askedAt);
    Duration due = DurationMath.max(askedAt.plus(saved.pause()).plus(interval()), now);
    double grown = Math.max(0, saved.bytes() - bytes) / (saved.bytes() + 1.0);
    double horizon =
        DurationMath.seconds(due.minus(askedAt))
            / Math.max(0.001, DurationMath.seconds(askedAt.minus(measuredAt)));
    saveTime = DurationMath.scale(lastSaveTook, Math.min(3, 1 + grown * horizon));
    bytes = saved.bytes();
    measuredAt = askedAt;
    return due;
  }

  private Duration interval() {
    Duration young =
        DurationMath.ofSeconds(
            Math.sqrt(2 * DurationMath.seconds(cost) * DurationMath.seconds(timeToLoss)));
    Duration cheap = DurationMath.scale(cost, AFFORDABLE_PARTS);
    // A save that took far longer than it should have has met a full store.
    Duration bearable =
        DurationMath.max(DurationMath.part(cheap, 10), DurationMath.scale(lastSaveTook, 5));
    Duration affordable = whole ? DurationMath.clamp(LONGEST_REDO, bearable, cheap) : cheap;
    Duration usual = DurationMath.max(affordable, FLOOR);
    // With the store to itself, it pays only for its pause and for its link's time.
    Duration paid =
        DurationMath.max(
            DurationMath.scale(DurationMath.max(usualPause, REQUEST_COST), AFFORDABLE_PARTS),
            DurationMath.scale(saveTime, 3));
    Duration last = alone ? DurationMath.min(usual, paid) : usual;
    Duration best = hasSlack ? young : DurationMath.min(young, last);
    return DurationMath.scale(
        DurationMath.min(DurationMath.max(best, SHORTEST), ceiling),
        1 + 0.25 * random.nextDouble());
  }
}
