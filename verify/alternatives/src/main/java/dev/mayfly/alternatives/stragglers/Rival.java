package dev.mayfly.alternatives.stragglers;

import dev.mayfly.scheduler.core.leader.stragglers.Estimate;
import dev.mayfly.scheduler.core.leader.stragglers.Remedies;
import dev.mayfly.scheduler.core.leader.stragglers.StragglerPolicy;

/** The product's policy, and those that lost to it. All split late tasks in the same way. */
enum Rival implements StragglerPolicy {
  PRODUCT,
  /** Leaves everything to the lease's expiry. */
  WAIT,
  /** Ends the lease wherever the product would start a backup. */
  NO_BACKUPS,
  /** Starts a backup wherever the product would do anything. */
  ONLY_BACKUPS;

  @Override
  public Remedy choose(Estimate estimate) {
    Remedy chosen = new Remedies().choose(estimate);
    return switch (this) {
      case PRODUCT -> chosen;
      case WAIT -> Remedy.WAIT;
      case NO_BACKUPS -> chosen == Remedy.BACK_UP ? Remedy.GIVE_UP : chosen;
      case ONLY_BACKUPS -> chosen == Remedy.WAIT ? chosen : Remedy.BACK_UP;
    };
  }
}
