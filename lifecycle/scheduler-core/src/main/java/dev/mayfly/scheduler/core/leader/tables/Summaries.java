package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.SavedCatalog;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;

/**
 * Now and then writes the whole catalog to the bucket, so that a rebuild need not read every copy.
 * One also precedes each deletion, so that no missing copy can bring back a table whose files are
 * going.
 */
final class Summaries {
  /** A rebuild starts from the last but one, or from the one before if that is damaged. */
  private static final int KEPT = 3;

  private static final int FEWEST_COMMITS_APART = 4;
  private static final int MOST_COMMITS_APART = 1000;

  private final LeaderContext context;
  private final Chores chores;
  private final Vouching vouching;
  private long newest;
  private boolean busy;

  /** The last commit for which a deletion has asked, and the last that a stored summary has. */
  private long wanted;

  private long reached;

  Summaries(LeaderContext context, Chores chores, Vouching vouching) {
    this.context = context;
    this.chores = chores;
    this.vouching = vouching;
  }

  /** Whether a stored summary has a served commit. If not, one is on its way. */
  boolean reach(long sequence) {
    if (sequence > reached) {
      wanted = Math.max(wanted, sequence);
      advance();
    }
    return sequence <= reached;
  }

  /** Call when a commit has been served. */
  void advance() {
    if (!busy && isDue()) {
      busy = true;
      vouching.mark(
          () ->
              onThisDisk(
                  new Effect.ListKeys(CatalogObjects.SUMMARIES),
                  listed -> write(((Event.Listed) listed).keys())));
    }
  }

  /** A rebuild then replays about as many commits as the history has jobs, unless files went. */
  private boolean isDue() {
    return wanted > reached
        || served() - newest
            >= Math.clamp(context.settings.maxHistory(), FEWEST_COMMITS_APART, MOST_COMMITS_APART);
  }

  private long served() {
    return context.state.catalog().lastServed().getSequence();
  }

  private void write(List<String> listed) {
    NavigableMap<Long, String> stored =
        CatalogObjects.summariesAmong(listed).headMap(served(), true);
    newest = stored.isEmpty() ? 0 : stored.lastKey();
    reached = newest;
    if (!isDue()) {
      busy = false;
      return;
    }
    newest = served();
    SavedCatalog catalog =
        context.state.catalog().save().toBuilder().clearPending().clearUnfiled().build();
    List<String> old = stored.descendingMap().values().stream().skip(KEPT - 1).toList();
    onThisDisk(
        new Effect.Put(
            CatalogObjects.summaryKey(newest, context.uniqueNumber()),
            CatalogObjects.encode(catalog)),
        _ -> {
          reached = catalog.getLast().getSequence();
          onThisDisk(new Effect.Delete(old), _ -> busy = false);
        });
  }

  /** On an older disk, a summary would vouch for objects that are not there. */
  private void onThisDisk(Effect.StorageWork work, Consumer<Event.ChoreResult> then) {
    new VouchedDisk(context.state.markers(), chores)
        .run(
            work,
            () -> true,
            result -> {
              if (result instanceof Event.OtherDisk) {
                newest = 0;
                busy = false;
              } else {
                then.accept(result);
              }
            });
  }
}
