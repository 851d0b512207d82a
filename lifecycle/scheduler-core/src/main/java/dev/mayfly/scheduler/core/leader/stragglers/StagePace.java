package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** How fast a stage's attempts usually go, to judge each of them by. */
public final class StagePace {
  /** Finished attempts are remembered, or the last stragglers would be compared with each other. */
  private static final int REMEMBERED = 32;

  private static final int FEWEST_SAMPLES = 3;

  private final Deque<Double> finished = new ArrayDeque<>();
  private double medianSpeed;
  private long longestPauseMs;
  private long restoreMs;

  public void paused(long pauseMs) {
    longestPauseMs = Math.max(longestPauseMs, pauseMs);
  }

  public void finished(LiveAttempt attempt, long heartbeatMs) {
    if (attempt.weightedSpeed() > 0) {
      restoreMs = attempt.restoreMs(heartbeatMs);
      finished.addLast(attempt.weightedSpeed());
      if (finished.size() > REMEMBERED) {
        finished.removeFirst();
      }
    }
  }

  public void update(Stream<LiveAttempt> running) {
    List<Double> speeds =
        Stream.concat(finished.stream(), running.map(LiveAttempt::weightedSpeed))
            .filter(speed -> speed > 0)
            .sorted()
            .toList();
    if (speeds.size() >= FEWEST_SAMPLES) {
      medianSpeed = speeds.get(speeds.size() / 2);
    }
  }

  /** In weight a second, or zero if too few attempts have been seen. */
  double medianSpeed() {
    return medianSpeed;
  }

  /** The longest that an attempt has stood still and then gone on. */
  long longestPauseMs() {
    return longestPauseMs;
  }

  /** How long the last attempt to finish took to start. */
  long restoreMs() {
    return restoreMs;
  }
}
