package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.proto.EndLease;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.executors.StageProgress;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Stage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Moves a stage from small workers to the usual ones if their share of a core, and not their link,
 * sets its pace. Such work costs about the same on either, and ends sooner on the larger.
 */
public record CoreShortage(LeaderContext context, Executors executors, Recalls recalls) {
  /** A share or a link is full within this part. Far beyond it, the platform sets no share. */
  private static final double MARGIN = 0.12;

  /** A move costs a save, a cold start and compiling, and saves at most half of what is left. */
  private static final double LEAST_SECONDS_LEFT = 12;

  /**
   * A slow machine compiles for longer, so a long stage is watched for this part of what is left.
   */
  private static final double PATIENCE = 0.08;

  public void review() {
    if (context.classes.all().getLast().memoryMb() == context.classes.usual().memoryMb()) {
      return;
    }
    for (Job job : context.state.activeJobs()) {
      for (Stage stage : job.stages()) {
        if (!stage.leases().isEmpty() && !stage.spec().hasMerges()) {
          context.serve(job, () -> review(StageProgress.of(stage, executors)));
        }
      }
    }
  }

  private void review(StageProgress progress) {
    WorkerClass usual = context.classes.usual();
    List<LiveAttempt> small =
        progress.holders().stream()
            .filter(each -> each.working() && each.lease.memoryMb() < usual.memoryMb())
            .toList();
    List<LiveAttempt> held = small.stream().filter(this::isHeldBack).toList();
    if (2 * held.size() <= small.size()) {
      return;
    }
    // Only the end of a lease can tell the log, so the attempt with least to lose does not save.
    LiveAttempt first = Collections.max(held, Comparator.comparingLong(LiveAttempt::savedAtMs));
    double left = progress.secondsLeft();
    if ((double) (context.wallMs() - progress.stage().startedAtMs()) / 1000 < PATIENCE * left
        || left < LEAST_SECONDS_LEFT + (double) context.since(first.savedAtMs()) / 1000) {
      return;
    }
    executors
        .holder(first.lease)
        .revoke(
            EndLease.newBuilder()
                .setEnding(Ending.EVICTED)
                .setNeedsMemoryMb(usual.memoryMb())
                .setStageNeedsIt(true),
            Failure.newBuilder().setMessage("its stage needs a larger share of a core").build());
    small.stream().filter(LiveAttempt::working).forEach(recalls::move);
  }

  private boolean isHeldBack(LiveAttempt attempt) {
    double used = attempt.effort.cores() / executors.holder(attempt.lease).workerClass().cores();
    double speed = attempt.lease.task().weightOf(attempt.effort.positionsPerSecond());
    return Math.abs(used - 1) < MARGIN
        && speed < (1 - MARGIN) * context.settings.speeds().linkBytesPerSecond();
  }
}
