package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.DropWork;
import dev.mayfly.proto.EntryRelease;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.catalog.Releases;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.KeptWork;
import dev.mayfly.scheduler.core.state.rules.Pins;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives up the work of failed jobs when its time is over, or sooner if there is no room for it. It
 * only ever has memory that new jobs could take without waiting, so it holds up none.
 */
final class KeptWorkWatch {
  /** These jobs can't leave the history. */
  private static final int MOST_JOBS = 1000;

  private final LeaderContext context;
  private final MemoryWatch memory;
  private final Set<Job> dropping = new HashSet<>();

  KeptWorkWatch(LeaderContext context, MemoryWatch memory) {
    this.context = context;
    this.memory = memory;
  }

  /**
   * Whether rows that a table has lost for good stay in the bucket for it. A user who replaces a
   * table to mend their own job's input keeps the work, and can give it up themselves.
   */
  private boolean delaysErasure(Job job, KeptWork work) {
    Releases releases = context.state.catalog().releases();
    return Pins.of(work, context.state.catalog())
        .anyMatch(
            pin -> {
              EntryRelease release = releases.of(pin.getId());
              return Math.max(pin.getVersion(), release.getDeleted())
                      < Releases.erasedBelow(release)
                  && !release.getPayer().equals(job.analyst());
            });
  }

  void review() {
    dropping.removeIf(job -> job.resumableWork().isEmpty());
    List<Job> newestFirst =
        context.state.resumableJobs().stream()
            .filter(job -> !dropping.contains(job))
            .sorted(Comparator.comparingLong(Job::endedAtMs).reversed())
            .toList();
    long room = memory.spareBytes();
    int places = MOST_JOBS;

    for (Job job : newestFirst) {
      KeptWork work = job.resumableWork().orElseThrow();
      if (context.wallMs() < work.untilMs()
          && work.bytes() <= room
          && places > 0
          && !delaysErasure(job, work)) {
        room -= work.bytes();
        places--;
      } else {
        dropping.add(job);
        context.propose(LogRecord.newBuilder().setDropWork(DropWork.newBuilder().setJob(job.id())));
      }
    }
  }
}
