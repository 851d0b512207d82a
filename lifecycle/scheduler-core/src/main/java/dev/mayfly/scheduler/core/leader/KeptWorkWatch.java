package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.DropWork;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.catalog.ApiForms;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.KeptWork;
import dev.mayfly.scheduler.core.state.catalog.Releases;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** The commit as of which each job's rights were last looked at. */
  private final Map<Job, Long> judgedAt = new HashMap<>();

  KeptWorkWatch(LeaderContext context, MemoryWatch memory) {
    this.context = context;
    this.memory = memory;
  }

  /** Whether it read rows that have since been expired, and that its user may no longer read. */
  private boolean holdsErasedRows(Job job, KeptWork work, CatalogView catalog) {
    TransactionSpec transaction = work.spec().getTransaction();
    Releases releases = context.state.catalog().releases();
    long now = context.state.catalog().lastServed().getSequence();
    if (Objects.equals(judgedAt.put(job, now), now)
        || transaction.getReadsList().stream()
            .noneMatch(read -> read.getVersion() < releases.of(read.getId()).getReleased())) {
      return false;
    }
    return catalog
        .rightsOf(new Event.Caller(job.analyst(), job.byAdmin()))
        .denial(ApiForms.of(transaction))
        .isPresent();
  }

  void review() {
    judgedAt.keySet().removeIf(job -> job.resumableWork().isEmpty());
    dropping.removeIf(job -> job.resumableWork().isEmpty());
    List<Job> newestFirst =
        context.state.resumableJobs().stream()
            .filter(job -> !dropping.contains(job))
            .sorted(Comparator.comparingLong(Job::endedAtMs).reversed())
            .toList();
    long room = memory.spareBytes();
    int places = MOST_JOBS;
    var catalog = new CatalogView(context.state.catalog().served());
    for (Job job : newestFirst) {
      KeptWork work = job.resumableWork().orElseThrow();
      if (context.wallMs() < work.untilMs()
          && work.bytes() <= room
          && places > 0
          && !holdsErasedRows(job, work, catalog)) {
        room -= work.bytes();
        places--;
      } else {
        dropping.add(job);
        context.propose(LogRecord.newBuilder().setDropWork(DropWork.newBuilder().setJob(job.id())));
      }
    }
  }
}
