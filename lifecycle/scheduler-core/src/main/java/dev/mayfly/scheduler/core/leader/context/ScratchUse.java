package dev.mayfly.scheduler.core.leader.context;

import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.jobs.Task;

/**
 * Which scratch buckets a job uses. It gets more as it grows, so a small job needs no sweep of them
 * all. Their number is logged before any is used, so every leader sweeps them whatever its
 * settings.
 */
public final class ScratchUse {
  /** An earlier release would never sweep them. */
  private static final int FIRST_LEVEL = 7;

  private static final int GRANTS_FOR_EACH = 4;

  private ScratchUse() {}

  public static int forNextGrant(LeaderContext context, Job job) {
    return (int) Math.min(all(context), (1 + job.tally(Tally.GRANTS)) / GRANTS_FOR_EACH);
  }

  /** What has been lost once may well be lost there again. */
  public static int forAnAttemptAt(LeaderContext context, Task task) {
    return task.rollbacks() > 0 ? 0 : Math.min(all(context), task.job().scratchBuckets());
  }

  /** Those that the cluster can use now. */
  public static int all(LeaderContext context) {
    return context.state.level() < FIRST_LEVEL ? 0 : context.settings.speeds().scratchBuckets();
  }
}
