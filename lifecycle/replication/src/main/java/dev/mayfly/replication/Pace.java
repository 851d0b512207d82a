package dev.mayfly.replication;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * How fast one member would commit as the leader, and whether another should lead instead. Every
 * member tries the same steps over and over, whatever its role, so their times can be compared.
 *
 * <p>It reads no clock and does no I/O. Thread-safe.
 */
final class Pace {
  /** A member is judged by its trials of this last time, and by a few at least. */
  static final long WINDOW_MS = 5000;

  private static final int LEAST_TRIALS = 3;

  /** A trial sleeps for about this long in all. */
  static final long PAUSE_MS = 400;

  /** A small statement takes about ten commits, so less than this is not worth an election. */
  static final long SLOW_MS = 100;

  /** A successor must be this many times as fast. */
  private static final int ADVANTAGE = 4;

  /** A disk that takes this long is reported even if no other member is faster. */
  private static final long VERY_SLOW_MS = 250;

  private static final long FIRST_REST_MS = 60_000;
  private static final long LONGEST_REST_MS = 3_600_000;
  private static final int REST_GROWTH = 8;

  /** After a hand-over that left it the leader. */
  private static final long RETRY_MS = 30_000;

  private static final long NEVER = Long.MAX_VALUE;

  /**
   * The steps of one commit.
   *
   * @param cpuMs how long a thread waited for a core
   * @param linkMs the round trip to the member that completes a majority
   * @param otherDiskMs that member's sync
   * @param busy whether the process kept a core busy meanwhile. Any leader would then wait for its
   *     cores and its link, so those don't count against it
   */
  record Trial(long endMs, long cpuMs, long diskMs, long linkMs, long otherDiskMs, boolean busy) {
    long ms() {
      return cpuMs + Math.max(diskMs, linkMs + otherDiskMs);
    }

    /** The part that is this machine's fault. */
    long faultMs() {
      return busy ? diskMs : cpuMs + Math.max(diskMs, linkMs);
    }

    String cause() {
      if (busy || (diskMs > cpuMs && diskMs >= linkMs)) {
        return "its disk takes " + seconds(diskMs) + " to sync";
      }
      // A thread that waits for a core also hears late from the disk and the others.
      return linkMs > cpuMs
          ? "a round trip to the other schedulers takes " + seconds(linkMs)
          : "it waits " + seconds(cpuMs) + " for a core";
    }
  }

  private final Deque<Trial> trials = new ArrayDeque<>();
  private long reviewAtMs = NEVER;
  private long holdsUntilMs = Long.MIN_VALUE;
  private long restsUntilMs = Long.MIN_VALUE;
  private long restMs = FIRST_REST_MS;
  private boolean settled;

  /** Trials must come in order. */
  synchronized void add(Trial trial, boolean leads) {
    trials.add(trial);
    while (trials.size() > LEAST_TRIALS && trials.getFirst().endMs() <= trial.endMs() - WINDOW_MS) {
      trials.removeFirst();
      settled = true;
    }
    if (trial.endMs() >= reviewAtMs) {
      reviewAtMs = NEVER;
      review(trial.endMs(), leads);
    }
  }

  /**
   * One that is fast as soon as it follows may have been slow only because it led, and the lead
   * would then go round for ever. So it refuses the lead for longer each time.
   */
  private void review(long nowMs, boolean leads) {
    if (leads) {
      holdsUntilMs = nowMs + RETRY_MS;
    }
    if (slowQuarter(Trial::faultMs).faultMs() < SLOW_MS) {
      restsUntilMs = nowMs + restMs;
      restMs = Math.min(LONGEST_REST_MS, restMs * REST_GROWTH);
    } else {
      restMs = FIRST_REST_MS;
    }
  }

  /** {@code fit} is false if it must not lead for another reason. */
  synchronized Standing standing(long nowMs, boolean fit, long lastIndex) {
    if (trials.isEmpty()) {
      return new Standing(0, 0, false, lastIndex);
    }
    // When all slow down together, the leader may be the first to have enough slow trials.
    Trial latest = trials.getLast();
    long trialMs =
        Math.max(
            slowQuarter(Trial::ms).ms(),
            Math.max(latest.ms(), nowMs - latest.endMs() - 3 * PAUSE_MS / 2));
    boolean willing = fit && settled && reviewAtMs == NEVER && nowMs >= restsUntilMs;
    return new Standing(slowQuarter(Trial::diskMs).diskMs(), trialMs, willing, lastIndex);
  }

  /** The member to which it should hand the lead now, among those whose log is long enough. */
  synchronized Optional<String> successor(long nowMs, Map<String, Standing> others) {
    if (reviewAtMs != NEVER || nowMs < holdsUntilMs) {
      return Optional.empty();
    }
    return others.entrySet().stream()
        .filter(other -> other.getValue().willing() && isOutpacedBy(other.getValue()))
        .min(Comparator.comparingLong(other -> other.getValue().trialMs()))
        .map(Map.Entry::getKey);
  }

  synchronized void handedOver(long nowMs) {
    reviewAtMs = nowMs + WINDOW_MS;
  }

  /** What makes it slow, if it is much slower than another member or very slow. */
  synchronized Optional<String> slowness(Map<String, Standing> others) {
    boolean slowDisk = settled && fastQuarter(Trial::diskMs).diskMs() >= VERY_SLOW_MS;
    return slowDisk || others.values().stream().anyMatch(this::isOutpacedBy)
        ? Optional.of(fastQuarter(Trial::faultMs).cause())
        : Optional.empty();
  }

  private boolean isOutpacedBy(Standing other) {
    return faultMs() >= Math.max(SLOW_MS, ADVANTAGE * other.trialMs());
  }

  /** What three quarters of its recent trials took at least. */
  private long faultMs() {
    return settled ? fastQuarter(Trial::faultMs).faultMs() : 0;
  }

  private Trial fastQuarter(ToLongFunction<Trial> time) {
    return ranked(time, (trials.size() - 1) / 4);
  }

  private Trial slowQuarter(ToLongFunction<Trial> time) {
    return ranked(time, trials.size() - 1 - (trials.size() - 1) / 4);
  }

  private Trial ranked(ToLongFunction<Trial> time, int rank) {
    return trials.stream().sorted(Comparator.comparingLong(time)).toList().get(rank);
  }

  private static String seconds(long millis) {
    return String.format(Locale.ROOT, "%.2f s", (double) millis / 1000);
  }
}
