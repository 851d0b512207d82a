package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.EntryRelease;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ReleaseStep;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.EntryCopies;
import dev.mayfly.scheduler.core.leader.history.SpareCopies;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.rules.Pins;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Has released objects deleted once no job pins them. The log first closes their versions to new
 * jobs, and afterwards notes that they are gone. A new leader starts any unfinished deletion again.
 */
final class Deletions {
  private static final long ROUND_MS = 1000;

  /**
   * Lets statements that were being planned at the release start, and so saves them a second plan.
   */
  private static final long FIRST_WAIT_MS = 5000;

  /** A deletion that can't read a copy or a list keeps trying, since that may be put back. */
  private static final long LONGEST_WAIT_MS = 3_600_000;

  /** Clean-up is never urgent, so it leaves storage to running jobs. */
  private static final int MOST_AT_ONCE = 4;

  private record Wait(long sinceMs, long forMs) {}

  private final LeaderContext context;
  private final Chores chores;
  private final Vouching vouching;
  private final Summaries summaries;
  private final Map<String, Wait> waits = new HashMap<>();
  private final Map<String, Run> runs = new LinkedHashMap<>();
  private long roundAtMs;

  Deletions(LeaderContext context, Chores chores, Vouching vouching, Summaries summaries) {
    this.context = context;
    this.chores = chores;
    this.vouching = vouching;
    this.summaries = summaries;
  }

  void tick() {
    runs.values().stream().filter(run -> !run.isCurrent()).toList().forEach(run -> run.end(false));
    Collection<EntryRelease> pending = context.state.catalog().releases().pending();
    if (pending.isEmpty()) {
      waits.clear();
    } else if (vouching.trusted() && context.since(roundAtMs) >= ROUND_MS) {
      roundAtMs = context.nowMs();
      Pins pins = new Pins(context.state);
      for (EntryRelease release : pending) {
        Wait wait =
            waits.computeIfAbsent(release.getId(), _ -> new Wait(context.nowMs(), FIRST_WAIT_MS));
        long below = Math.min(release.getReleased(), pins.oldestOf(release.getId()));
        if (runs.size() < MOST_AT_ONCE
            && context.since(wait.sinceMs()) >= wait.forMs()
            && below > release.getDeleted()
            && !runs.containsKey(release.getId())
            && context.state.catalog().isFiled(release.getBy())
            && summaries.reach(release.getBy().getSequence())) {
          new Run(release, below, wait).start();
        }
      }
    }
  }

  /** Deletes what only the versions of one entry below some version need. */
  private final class Run implements EntryCopies.Storage {
    private final Catalog catalog = context.state.catalog();
    private final BooleanSupplier unbroken = vouching.unbroken();
    private final EntryRelease release;
    private final ReleaseStep step;
    private final Wait waited;

    Run(EntryRelease release, long below, Wait waited) {
      this.release = release;
      this.waited = waited;
      step =
          ReleaseStep.newBuilder()
              .setId(release.getId())
              .setVersion(below)
              .setEra(catalog.era())
              .build();
    }

    /** With a marker after the record, no log that would still admit readers can be trusted. */
    void start() {
      runs.put(step.getId(), this);
      log(CatalogStep.newBuilder().setClose(step), () -> vouching.mark(this::delete));
    }

    private void delete() {
      if (catalog.releases().of(step.getId()).getClosed() < step.getVersion()) {
        end(false);
      } else {
        var released = new ReleasedObjects(release, step.getVersion(), catalog.eras(), this);
        new SpareCopies(this)
            .read(release.getBy(), _ -> released.delete(all -> vouching.look(() -> conclude(all))));
      }
    }

    private void conclude(boolean all) {
      if (all && isCurrent()) {
        log(CatalogStep.newBuilder().setDeleted(step), () -> end(true));
      } else {
        end(false);
      }
    }

    /** An accepted loss replaces the catalog. */
    private boolean isCurrent() {
      return equals(runs.get(step.getId()))
          && vouching.trusted()
          && unbroken.getAsBoolean()
          && catalog.equals(context.state.catalog());
    }

    /**
     * A request may reach storage at any later time, and another disk. No rebuild gives up a commit
     * that released objects while it can reach its copy, and a summary leads past any that is
     * missing before it. So they are dead wherever that copy is.
     */
    @Override
    public void run(Effect.StorageWork work, Consumer<Event.ChoreResult> then) {
      if (!isCurrent()) {
        end(false);
        return;
      }
      if (work instanceof Effect.Get get && !get.key().startsWith(CatalogObjects.SPARES)) {
        chores.runForAll(work, this::isCurrent, then);
        return;
      }
      new VouchedDisk(context.state.markers(), chores)
          .run(
              work instanceof Effect.Put || work instanceof Effect.Get
                  ? work
                  : new Effect.BesideWitness(CatalogObjects.copyKey(release.getBy()), work),
              this::isCurrent,
              result -> {
                if (result instanceof Event.OtherDisk) {
                  end(false);
                } else {
                  then.accept(result);
                }
              });
    }

    private void log(CatalogStep.Builder record, Runnable then) {
      vouching.log(LogRecord.newBuilder().setCatalog(record), then);
    }

    private void end(boolean done) {
      if (!runs.remove(step.getId(), this)) {
        return;
      }
      context.count(Metric.TABLE_DELETIONS, done ? "done" : "put_off");
      if (done) {
        waits.remove(step.getId());
        roundAtMs = LeaderContext.NEVER;
      } else {
        waits.put(
            step.getId(), new Wait(context.nowMs(), Math.min(LONGEST_WAIT_MS, 2 * waited.forMs())));
      }
    }
  }
}
