package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.Heartbeat;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.state.jobs.Task;

/**
 * How far an attempt has fallen behind.
 *
 * @param ms the time that it has lost beyond what is usual in its stage, so zero or less if it is
 *     healthy
 * @param lastedMs all that it has lost
 */
record Doubt(Reason kind, long ms, long lastedMs) {
  static Doubt of(LiveAttempt attempt, StagePace pace, long heartbeatMs) {
    long silentMs = attempt.holder.silenceMs();
    long bySilence = pace.unusualSilenceMs(silentMs);
    long byLag = attempt.headway.lagMs() - 2 * pace.usualLagMs() - heartbeatMs;
    return bySilence >= byLag
        ? new Doubt(Reason.FELL_SILENT, bySilence, silentMs)
        : new Doubt(kindOfLag(attempt), byLag, attempt.headway.lagMs());
  }

  private static Reason kindOfLag(LiveAttempt attempt) {
    Task task = attempt.lease.task();
    // A save would end a backup, which may be far ahead.
    if (attempt.headway.stillMs() == 0
        && task.backup() == null
        && attempt.headway.position() < task.end()
        && attempt.working()) {
      return Reason.CRAWLS;
    } else if (attempt.awaitsStorage()) {
      return Reason.STORE_DOES_NOT_ANSWER;
    } else if (!OwnCode.isIn(task.job().spec().getJar()) && isSaving(attempt)) {
      return Reason.SLOW_TO_SAVE;
    }
    return OwnCode.isIn(task.job().spec().getJar())
        ? Reason.BLOCKED_IN_JOB_CODE
        : Reason.STANDS_STILL;
  }

  private static boolean isSaving(LiveAttempt attempt) {
    return attempt.phase() == Heartbeat.Phase.SAVING
        || attempt.savedOrAskedAtMs() > attempt.savedAtMs()
        || attempt.headway.position() >= attempt.lease.task().end();
  }

  static boolean runsWell(LiveAttempt attempt) {
    return attempt.headway.lagMs() == 0
        && attempt.headway.pace().progress() > 0
        && attempt.holder.silenceMs() <= 0;
  }

  boolean silent() {
    return kind == Reason.FELL_SILENT;
  }

  double seconds() {
    return (double) ms / 1000;
  }

  double lastedSeconds() {
    return (double) lastedMs / 1000;
  }
}
