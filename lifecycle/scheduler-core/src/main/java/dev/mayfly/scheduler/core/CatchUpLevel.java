package dev.mayfly.scheduler.core;

import dev.mayfly.proto.CancelJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings a log that is below every level which a release serves up to the oldest of those. These
 * records are a leader's first, so all else that it proposes applies at a level that it serves.
 */
final class CatchUpLevel {
  private static final int JOBS_NAMED = 5;

  private CatchUpLevel() {}

  /**
   * The jobs of the earlier level can get no worker any more. Those that were only reserved, and
   * the work that failed ones have kept, are given up.
   *
   * @throws IllegalStateException if a job of that level was acknowledged and has not ended
   */
  static List<LogRecord.Builder> recordsFor(State state, Release release) {
    int wanted = release.oldestLevel();
    if (state.level() >= wanted) {
      return List.of();
    }
    List<String> unfinished =
        state.activeJobs().stream()
            .filter(job -> job.planFormat() < wanted && job.state() != JobState.RESERVED)
            .map(Job::id)
            .limit(JOBS_NAMED)
            .toList();
    if (!unfinished.isEmpty()) {
      throw new IllegalStateException(
          ("Mayfly %s can't run the unfinished jobs of level %d (%s). Start the release that ran"
                  + " them again, let them end or cancel them, and then upgrade")
              .formatted(release.version(), state.level(), String.join(", ", unfinished)));
    }
    List<LogRecord.Builder> records = new ArrayList<>();
    for (String job : state.jobsBelow(wanted)) {
      records.add(
          LogRecord.newBuilder()
              .setCancel(CancelJob.newBuilder().setJob(job).setAnalyst("upgrade").setAdmin(true)));
    }
    records.add(LogRecord.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(wanted)));
    return records;
  }
}
