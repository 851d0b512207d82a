package dev.mayfly.scheduler.core.leader;

import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Tally;

/**
 * Which scratch buckets a job uses. It gets more as it grows, so a small job needs no sweep of them
 * all. Its count of grants is in the log and never falls, so any leader knows where to look.
 */
final class ScratchUse {
  /** An earlier release would never sweep them. */
  private static final int FIRST_LEVEL = 7;

  private static final int GRANTS_FOR_EACH = 4;

  private ScratchUse() {}

  /** An attempt that is granted now may write to the first so many. */
  static int forAttempts(LeaderContext context, Job job) {
    return (int) Math.min(all(context), job.tally(Tally.GRANTS) / GRANTS_FOR_EACH);
  }

  /** The first so many may hold objects of its folder, which it may have from a job that failed. */
  static int toSweep(LeaderContext context, Job job) {
    return Layout.founderOf(job.id()).equals(job.id()) ? forAttempts(context, job) : all(context);
  }

  /** Those that the cluster can use now. */
  static int all(LeaderContext context) {
    return context.state.level() < FIRST_LEVEL ? 0 : context.settings.speeds().scratchBuckets();
  }
}
