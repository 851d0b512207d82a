package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.HostSpeeds;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import java.util.Optional;

/**
 * Empties slow hosts before a stage ends. Until then they are as useful as their speed. The figures
 * are in journal/slow-hosts-at-the-end.md.
 */
record SlowHosts(Placement placement) {
  /**
   * About what a usual host takes to pack and write its workers' last segments, all at once. No
   * position moves meanwhile, so no speed shows it.
   */
  private static final double FINISHING_SECONDS = 3;

  /** Such a host gets no more tasks near a stage's end. */
  private static final double TOO_SLOW = 1.4;

  /** With less than this left, a task would be done before its pace had shown it to be late. */
  private static final double NEAR_SECONDS = 8;

  /** If more of the workers than one in so many are slow, the stage can't do without them. */
  private static final int FEW = 5;

  /** By how many seconds sooner than the others it must have read its input, to end with them. */
  double leadOf(LiveAttempt attempt) {
    double slowness = slownessOf(attempt);
    return slowness < HostSpeeds.SLOW ? 0 : FINISHING_SECONDS * (slowness - 1);
  }

  /** Learns from a stage's attempts, and keeps its last pieces and merges off the slowest hosts. */
  void review(Forecast stage) {
    for (LiveAttempt attempt : stage.inView) {
      Optional<Double> slowness = stage.pace.slownessOf(attempt);
      if (slowness.isPresent() && attempt.effort.takeNews()) {
        placement.speeds.measured(attempt.holder.host(), slowness.get());
      }
    }
    if (stage.lastWave
        && stage.even < NEAR_SECONDS
        && FEW * stage.count(this::isTooSlow) <= stage.watch.width) {
      stage.inView.stream().filter(this::isTooSlow).forEach(each -> placement.avoid(each.lease));
    }
  }

  private boolean isTooSlow(LiveAttempt attempt) {
    return slownessOf(attempt) >= TOO_SLOW;
  }

  private double slownessOf(LiveAttempt attempt) {
    return placement.speeds.slowness(attempt.holder.host());
  }
}
