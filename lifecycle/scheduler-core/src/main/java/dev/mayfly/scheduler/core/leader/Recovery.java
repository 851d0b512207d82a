package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.RollBack;
import dev.mayfly.protocol.Bundles;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.placement.StageOpener;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;

/** Has lost objects computed again. */
final class Recovery {
  /** Losses are storage's fault, so only the job's deadline and cost limit end them. */
  private static final int MOST_ROLLBACKS = Integer.MAX_VALUE;

  /** All of a big job's keys would not fit in a log entry. */
  private static final int KEYS_PER_RECORD = 20_000;

  private final LeaderContext context;
  private final StageOpener stages;
  private final Chores chores;
  private final Set<Job> auditing = new HashSet<>();

  Recovery(LeaderContext context, StageOpener stages, Chores chores) {
    this.context = context;
    this.stages = stages;
    this.chores = chores;
  }

  /** Acts on a live attempt's report. The log refuses it if no committed work names the key. */
  void reported(Lease reporter, String lostKey) {
    Job job = reporter.task().job();
    if (!stages.rewriteIfList(job, lostKey)) {
      propose(rollBack(job, List.of(lostKey)).setReporter(reporter.ref()));
    }
  }

  void found(Job job, List<String> lostKeys) {
    lostKeys.stream()
        .gather(Gatherers.windowFixed(KEYS_PER_RECORD))
        .forEach(keys -> propose(rollBack(job, keys)));
  }

  /** Losses come in crowds, and consumers would find them one restart at a time. */
  void audit(Job job) {
    List<ObjectRef> segments =
        job.stages().stream()
            .flatMap(stage -> stage.segments().stream())
            .map(listed -> Bundles.stored(listed.getObject()))
            .filter(segment -> !segment.hasContent())
            .toList();
    if (segments.isEmpty() || !auditing.add(job)) {
      return;
    }
    chores.run(
        job,
        new Effect.CheckOutput(job.output(), job.analyst(), job.removes(), segments),
        () -> job.state() == JobState.RUNNING,
        result -> {
          auditing.remove(job);
          if (result instanceof Event.Checked checked && !checked.lostKeys().isEmpty()) {
            found(job, checked.lostKeys());
          }
        });
  }

  void jobEnded(Job job) {
    auditing.remove(job);
  }

  private static RollBack.Builder rollBack(Job job, List<String> keys) {
    return RollBack.newBuilder().setJob(job.id()).addAllKeys(keys).setMaxPerTask(MOST_ROLLBACKS);
  }

  private void propose(RollBack.Builder rollBack) {
    context.propose(LogRecord.newBuilder().setRollBack(rollBack));
  }
}
