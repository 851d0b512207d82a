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
  /** Closer checkpoints repeat so many keys that they fill the store, and the end comes later. */
  private static final double LEAST_GAP_SECONDS = 6;

  private final LeaderContext context;
  private final Executors executors;

  Flushes(LeaderContext context, Executors executors) {
    this.context = context;
    this.executors = executors;
  }

  /** Asks at most {@code most} attempts, those with the most unsaved work first. */
  void review(StageProgress progress, int most) {
    double left = progress.secondsLeft();
    progress.holders().stream()
        .filter(each -> each.working() && each.lease.task().backup() == null && isLight(each))
        .filter(each -> unsavedSeconds(each) >= Math.max(LEAST_GAP_SECONDS, spread(each) * left))
        // Its result would follow at once.
        .filter(
            each ->
                each.headway.speed() > 0
                    && Math.min(left, ownSecondsLeft(each)) > LEAST_GAP_SECONDS / 3)
        .sorted(Comparator.comparingLong(LiveAttempt::savedOrAskedAtMs))
        .limit(most)
        .forEach(each -> executors.holder(each.lease).requestCheckpoint(List.of()));
  }

  private double unsavedSeconds(LiveAttempt attempt) {
    return (double) context.since(attempt.savedOrAskedAtMs()) / 1000;
  }

  private double ownSecondsLeft(LiveAttempt attempt) {
    return attempt.headway.secondsLeft(attempt.headway.speed(), context.nowMs());
  }

  /** An attempt saves when its unsaved work is 0.7 to 2 times the time left. */
  private static double spread(LiveAttempt attempt) {
    return 0.7 + (double) (attempt.lease.token() * 7 % 16) / 12;
  }

  /** One that keeps objects has large state, such as a join that spills, and saves at its pace. */
  private static boolean isLight(LiveAttempt attempt) {
    Checkpoint head = attempt.lease.task().head();
    return head == null || head.getKeptCount() == 0;
  }
}
