package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.EndLease;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.executors.StageProgress;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Offers to move a stage from small workers to the usual ones if their share of a core, and not
 * their link, sets its pace. Such work costs about the same on either, and ends sooner on the
 * larger.
 */
record CoreShortage(LeaderContext context, Executors executors, Recalls recalls)
    implements Estimator {
  /** A share or a link is full within this part. Far beyond it, the platform sets no share. */
  private static final double MARGIN = 0.12;

  /** A move costs a save, a cold start and compiling. */
  private static final double MOVE_SECONDS = 6;

  /**
   * A slow machine compiles for longer, so a long stage is watched for this part of what is left.
   */
  private static final double PATIENCE = 0.08;

  @Override
  public void offer(Forecast stage, Consumer<Option> options) {
    if (stage.stage.spec().hasMerges()) {
      return;
    }
    List<LiveAttempt> small = stage.sample.stream().filter(this::isSmall).toList();
    List<LiveAttempt> held = small.stream().filter(this::isHeldBack).toList();
    double age = (double) (context.wallMs() - stage.stage.startedAtMs()) / 1000;
    if (2 * held.size() <= small.size() || age < PATIENCE * stage.even) {
      return;
    }
    // Only the end of a lease can tell the log, so the attempt with least to lose does not save.
    LiveAttempt first = Collections.max(held, Comparator.comparingLong(LiveAttempt::savedAtMs));
    // It saves at most half of what is left.
    double left = stage.even * stage.slots / stage.running;
    double gain = (left - stage.secondsSince(first.savedAtMs())) / 2 - MOVE_SECONDS;
    options.accept(
        new Option(
            Action.MOVE_UP,
            Reason.SHORT_OF_A_CORE,
            first.lease.task(),
            gain,
            0,
            () -> moveUp(stage.stage, first)));
  }

  private boolean moveUp(Stage stage, LiveAttempt first) {
    first.holder.revoke(
        EndLease.newBuilder()
            .setEnding(Ending.EVICTED)
            .setNeedsMemoryMb(context.classes.usual().memoryMb())
            .setStageNeedsIt(true),
        Failure.newBuilder().setMessage("its stage needs a larger share of a core").build());
    StageProgress.of(stage, executors).holders().stream()
        .filter(this::isSmall)
        .forEach(recalls::move);
    return true;
  }

  private boolean isSmall(LiveAttempt attempt) {
    int usualMb = context.classes.usual().memoryMb();
    return attempt.working()
        && attempt.lease.memoryMb() < usualMb
        && context.classes.all().getLast().memoryMb() != usualMb;
  }

  private boolean isHeldBack(LiveAttempt attempt) {
    double used = attempt.effort.cores() / attempt.holder.workerClass().cores();
    double speed = attempt.lease.task().weightOf(attempt.effort.positionsPerSecond());
    return Math.abs(used - 1) < MARGIN
        && speed < (1 - MARGIN) * context.settings.speeds().linkBytesPerSecond();
  }
}
