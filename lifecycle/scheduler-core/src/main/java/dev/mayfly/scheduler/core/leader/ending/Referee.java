package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import org.jspecify.annotations.Nullable;

/** Ends the race between a task's holder and its backup, once one of them has won it. */
record Referee(LeaderContext context, Executors executors, Recalls recalls) {
  void review(Forecast stage) {
    for (LiveAttempt holder : stage.inView) {
      LiveAttempt backup = attemptOf(holder.lease.task().backup());
      if (backup != null && backup.running() && holder.running()) {
        judge(holder, backup, stage);
      }
    }
  }

  private @Nullable LiveAttempt attemptOf(@Nullable Lease lease) {
    return lease == null ? null : executors.holder(lease).attempt();
  }

  private Doubt doubtOf(LiveAttempt attempt, StagePace pace) {
    return Doubt.of(attempt, pace, context.settings.heartbeat().toMillis());
  }

  private void judge(LiveAttempt holder, LiveAttempt backup, Forecast stage) {
    Doubt ofHolder = doubtOf(holder, stage.pace);
    Doubt ofBackup = doubtOf(backup, stage.pace);
    // Positions are mute in some formats, and then time and bytes tell who has done more.
    boolean level = backup.headway.position() >= holder.headway.position();
    double unsaved = stage.secondsSince(holder.savedAtMs()) - ofHolder.seconds();
    boolean past =
        Doubt.runsWell(backup)
            && ofHolder.ms() > 0
            && stage.secondsSince(backup.startedAtMs) > unsaved + stage.pace.moveSeconds();
    boolean alarming = ofBackup.ms() >= RemedyBudget.LEAST_DOUBT_MS;
    if (level && past) {
      recalls.overtake(backup.lease);
    } else if (Doubt.runsWell(holder) && !Twins.stillPays(holder, stage)) {
      recalls.end(backup.lease, Ending.WITHDRAWN, "the task's holder runs well");
    } else if (alarming && (ofBackup.silent() || 2 * ofBackup.ms() > ofHolder.ms())) {
      // Neither may save while they race. If what holds up both passes, the next backup will tell.
      recalls.end(backup.lease, Ending.WITHDRAWN, "the backup fell behind too");
    }
  }

  /** A backup has a checkpoint to commit, for which it needs its holder's place. */
  void commits(LiveAttempt backup, StagePace pace) {
    LiveAttempt holder = attemptOf(backup.lease.task().lease());
    if (holder != null && holder.twinned() && doubtOf(holder, pace).ms() <= 0) {
      // Its worker is sound, so it is neither retired nor counted as lost.
      recalls.end(holder.lease, Ending.WITHDRAWN, "its twin finished first");
    } else {
      recalls.overtake(backup.lease);
    }
  }
}
