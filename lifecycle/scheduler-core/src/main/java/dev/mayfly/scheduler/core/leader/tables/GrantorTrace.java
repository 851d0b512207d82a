package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.SealCommit;
import dev.mayfly.proto.TracedGrants;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Ancestry;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the copies for {@link EarlierGrantors}, so that a seal can carry its result. Until then no
 * job seals that could change a right.
 */
final class GrantorTrace {
  private final LeaderContext context;
  private final Chores chores;
  private final Vouching vouching;
  private BooleanSupplier isCurrent = () -> false;
  private @Nullable TracedGrants result;

  GrantorTrace(LeaderContext context, Chores chores, Vouching vouching) {
    this.context = context;
    this.chores = chores;
    this.vouching = vouching;
  }

  private boolean isDue() {
    return !context.state.catalog().grantorsKnown();
  }

  /** Starts, or starts again after a doubt of the bucket. Returns whether any job may seal. */
  boolean advance() {
    if (isDue() && !isCurrent.getAsBoolean() && vouching.trusted()) {
      start();
    }
    return !isDue() || (result != null && isCurrent.getAsBoolean());
  }

  private void start() {
    Catalog catalog = context.state.catalog();
    EarlierGrantors grantors = new EarlierGrantors(catalog.sealed());
    long rights = catalog.rightsChanged();
    if (grantors.needsEarlierCommits() && rights > catalog.lastServed().getSequence()) {
      return;
    }
    BooleanSupplier unbroken = vouching.unbroken();
    BooleanSupplier wanted =
        () ->
            unbroken.getAsBoolean()
                && catalog.equals(context.state.catalog())
                && catalog.rightsChanged() == rights;
    isCurrent = wanted;
    result = grantors.needsEarlierCommits() ? null : grantors.result();
    if (result == null) {
      Runnable end = () -> vouching.look(() -> conclude(grantors, wanted));
      new Ancestry(
              (work, then) -> chores.runForAll(work, wanted, then),
              catalog.eras(),
              catalog.lastServed(),
              (commits, next) -> (show(commits, grantors) ? next : end).run())
          .walkBelow(end);
    }
  }

  private static boolean show(List<Ancestry.Commit> commits, EarlierGrantors grantors) {
    for (Ancestry.Commit commit : commits) {
      switch (commit.standing()) {
        case ANCESTOR -> commit.copy().ifPresentOrElse(grantors::see, grantors::seeGap);
        case UNKNOWN -> grantors.seeGap();
        case STRANGER -> {}
      }
    }
    return grantors.needsEarlierCommits();
  }

  private void conclude(EarlierGrantors grantors, BooleanSupplier wanted) {
    if (wanted.getAsBoolean()) {
      result = grantors.result();
    }
  }

  /** Adds the result to a job's seal, if one is due. Returns false if the job must wait for it. */
  boolean complete(Job job, SealCommit.Builder seal) {
    if (!advance()) {
      return job.transaction().getWritesList().stream().allMatch(GrantorTrace::changesNoRight);
    }
    if (isDue()) {
      seal.setTraced(Objects.requireNonNull(result));
    }
    return true;
  }

  private static boolean changesNoRight(WriteSpec write) {
    return write.getId().isEmpty()
        || write.getAction() == WriteSpec.Action.COMMIT
        || write.getAction() == WriteSpec.Action.ALTER;
  }
}
