package dev.mayfly.scheduler.core.leader.merging;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.StageProgress;
import java.util.Comparator;
import java.util.List;

/**
 * Asks for checkpoints that come closer together as a stage nears its end. Each passes rows on, so
 * the last ones are small, and a worker that is lost has little that others must redo in time.
 */
final class Flushes {
  /** An attempt saves when its unsaved work is this many times the time left, or up to twice so. */
  private static final double UNSAVED_PER_LEFT = 1.5;

  /** A store that has not been full has nothing to gain from checkpoints closer than this. */
  private static final double USUAL_GAP_SECONDS = 10;

  private static final double LEAST_GAP_SECONDS = 4;

  private final LeaderContext context;
  private final Executors executors;

  Flushes(LeaderContext context, Executors executors) {
    this.context = context;
    this.executors = executors;
  }

  /** Asks at most {@code most} attempts, those with the most unsaved work first. */
  void review(StageProgress progress, boolean storeIsFull, int most) {
    double left = progress.secondsLeft();
    double gap =
        storeIsFull || (progress.stage().noteBytes() == 0 && progress.stage().covered() > 0)
            ? LEAST_GAP_SECONDS
            : USUAL_GAP_SECONDS;
    progress.holders().stream()
        .filter(each -> each.working() && each.lease.task().backup() == null && isLight(each))
        .filter(each -> unsavedSeconds(each) >= Math.max(gap, spread(each) * left))
        // Its result would follow at once.
        .filter(each -> each.headway.speed() > 0 && Math.min(left, ownSecondsLeft(each)) > gap / 3)
        .sorted(Comparator.comparingLong(LiveAttempt::savedAtMs))
        .limit(most)
        .forEach(each -> executors.holder(each.lease).requestCheckpoint(List.of()));
  }

  private double unsavedSeconds(LiveAttempt attempt) {
    return (double) context.since(attempt.savedAtMs()) / 1000;
  }

  private double ownSecondsLeft(LiveAttempt attempt) {
    return attempt.headway.secondsLeft(attempt.headway.speed(), context.nowMs());
  }

  /** Differs between attempts, which spreads their checkpoints out. */
  private static double spread(LiveAttempt attempt) {
    return UNSAVED_PER_LEFT * (1 + (double) (attempt.lease.token() * 7 % 16) / 16);
  }

  /** One that keeps objects has large state, such as a join that spills, and saves at its pace. */
  private static boolean isLight(LiveAttempt attempt) {
    Checkpoint head = attempt.lease.task().head();
    return head == null || head.getKeptCount() == 0;
  }
}
