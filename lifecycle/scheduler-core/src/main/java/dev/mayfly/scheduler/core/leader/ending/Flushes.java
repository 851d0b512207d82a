package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Offers checkpoints as late as their rows can still be merged before the stage ends, so that the
 * last segments are small. A slow store gets several rounds, which come closer together.
 */
final class Flushes implements Estimator {
  /** Closer checkpoints repeat so many keys that they fill the store, and the end comes later. */
  private static final double LEAST_GAP_SECONDS = 6;

  /** From the request until a merge has read the segment, at a store with room. */
  private static final double SAVE_AND_MERGE_SECONDS = 3;

  /** Merges share the store with the last writes, and the hosts with the scan. */
  private static final double MARGIN = 1.5;

  private static final double LEAST_SPREAD = 0.7;

  @Override
  public void offer(Forecast stage, Consumer<Option> options) {
    Backlog backlog = stage.backlog;
    if (backlog == null) {
      return;
    }
    stage.inView.stream()
        .filter(each -> isDue(each, stage) && isTimely(each, stage, backlog))
        .sorted(Comparator.comparingLong(LiveAttempt::savedOrAskedAtMs))
        .limit(backlog.roomForFlushes())
        .forEach(each -> options.accept(flush(each, stage, backlog)));
  }

  private static Option flush(LiveAttempt attempt, Forecast stage, Backlog backlog) {
    double unsaved = stage.secondsSince(attempt.savedAtMs());
    double left = Math.min(stage.even, stage.secondsLeft(attempt));
    double atOnce = backlog.bytesAfter(unsaved + left);
    double spared = atOnce - backlog.bytesAfter(left);
    // Keys that come again are packed and merged twice.
    double repeated = backlog.bytesAfter(unsaved) - spared;
    return new Option(
        Action.FLUSH,
        Reason.SPARES_THE_READERS,
        attempt.lease.task(),
        spared * backlog.secondsForALastByte(atOnce),
        2 * repeated / backlog.times.taskRate(),
        () -> attempt.holder.requestCheckpoint(List.of()));
  }

  private static boolean isDue(LiveAttempt attempt, Forecast stage) {
    double unsaved = stage.secondsSince(attempt.savedOrAskedAtMs());
    return unsaved >= Math.max(LEAST_GAP_SECONDS, spread(attempt) * stage.even)
        && attempt.working()
        && attempt.lease.task().backup() == null
        && isLight(attempt)
        && attempt.headway.speed() > 0
        // Its result would follow at once.
        && Math.min(stage.even, stage.secondsLeft(attempt)) > LEAST_GAP_SECONDS / 3;
  }

  /** An earlier one would be followed by another, and a later one would not be merged in time. */
  private static boolean isTimely(LiveAttempt attempt, Forecast stage, Backlog backlog) {
    double bytes = backlog.bytesAfter(stage.secondsSince(attempt.savedAtMs()));
    return backlog.secondsForARound(bytes).stream()
        .map(round -> round + SAVE_AND_MERGE_SECONDS)
        .allMatch(
            needed ->
                stage.even <= MARGIN * spread(attempt) * needed
                    && stage.even >= Math.min(LEAST_SPREAD * needed, LEAST_GAP_SECONDS));
  }

  /** From 0.7 to 2, so that attempts that began together do not save together. */
  private static double spread(LiveAttempt attempt) {
    return LEAST_SPREAD + (double) (attempt.lease.token() * 7 % 16) / 12;
  }

  /** One that keeps objects has large state, such as a join that spills, and saves at its pace. */
  private static boolean isLight(LiveAttempt attempt) {
    Checkpoint head = attempt.lease.task().head();
    return head == null || head.getKeptCount() == 0;
  }
}
