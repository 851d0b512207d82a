package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.EntryObjects;
import dev.mayfly.proto.EntryRelease;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.history.Steps;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds and deletes what an entry has released, by following its commits' copies from the newest
 * back. It lists nothing, and holds one copy and one list at a time.
 *
 * <p>All the heads go in a first pass. So a head that is still there lacks nothing by a deletion,
 * which is how a rebuild knows that a table is whole without checking its oldest files.
 */
final class ReleasedObjects {
  /** Work that does not call back has ended the deletion. */
  interface Storage {
    void run(Effect.StorageWork work, Consumer<Event.ChoreResult> then);
  }

  private static final int KEYS_AT_ONCE = 1000;

  private final EntryRelease release;
  private final long below;
  private final Storage storage;
  private final boolean everything;
  private final List<String> doomed = new ArrayList<>();
  private boolean foundAll = true;

  /** It spares what the version {@code below}, or a later one, needs. */
  ReleasedObjects(EntryRelease release, long below, Storage storage) {
    this.release = release;
    this.below = below;
    this.storage = storage;
    everything = release.getDropped() && below == release.getReleased();
  }

  /** Calls back with false if a copy or a list could not be read, so that some objects stay. */
  void delete(Consumer<Boolean> then) {
    if (everything) {
      doomed.add(release.getLastHead());
    }
    walk(
        release.getHeadFrom(),
        this::deleteHeads,
        () -> walk(release.getHeadFrom(), this::deleteOthers, () -> then.accept(foundAll)));
  }

  private void walk(CommitId commit, BiConsumer<EntryObjects, Runnable> visit, Runnable then) {
    if (commit.getSequence() == 0) {
      flush(1, then);
      return;
    }
    storage.run(
        new Effect.Get(CatalogObjects.copyKey(commit), CatalogObjects.MOST_BYTES),
        got -> {
          List<EntryObjects> own =
              CatalogObjects.copy(commit, ((Event.Got) got).bytes()).stream()
                  .flatMap(copy -> copy.getAddedList().stream())
                  .filter(added -> added.getId().equals(release.getId()))
                  .filter(added -> added.getPrevious().getSequence() < commit.getSequence())
                  .toList();
          foundAll &= !own.isEmpty();
          CommitId next =
              own.isEmpty()
                      || (!everything && own.getFirst().getVersion() <= release.getDeleted() + 1)
                  ? CommitId.getDefaultInstance()
                  : own.getFirst().getPrevious();
          Steps.inTurn(
              own.stream().filter(added -> added.getVersion() <= below).toList(),
              visit,
              () -> walk(next, visit, then));
        });
  }

  private void deleteHeads(EntryObjects added, Runnable then) {

    doom(Stream.of(added.getReplacedHead()), then);
  }

  private void deleteOthers(EntryObjects added, Runnable then) {
    if (everything) {
      doom(CatalogObjects.allOf(added).map(ObjectRef::getKey), then);
    } else {
      Steps.inTurn(added.getReleaseListsList(), this::deleteListed, then);
    }
  }

  private void deleteListed(ObjectRef list, Runnable then) {
    storage.run(
        new Effect.Get(list.getKey(), CatalogObjects.RELEASE_LIST_BYTES),
        got -> {
          Optional<List<String>> keys = CatalogObjects.releasedBy(list, ((Event.Got) got).bytes());
          foundAll &= keys.isPresent();
          doom(keys.stream().flatMap(List::stream), then);
        });
  }

  /** Job code wrote the lists, so they may name anything. */
  private void doom(Stream<String> keys, Runnable then) {
    keys.filter(Layout::isOfCatalogJob).forEach(doomed::add);
    flush(KEYS_AT_ONCE, then);
  }

  private void flush(int fewest, Runnable then) {
    if (doomed.size() < fewest) {
      then.run();
      return;
    }
    List<String> keys = List.copyOf(doomed);
    doomed.clear();
    Steps.inBatches(
        keys,
        KEYS_AT_ONCE,
        (batch, next) -> storage.run(new Effect.Delete(batch), _ -> next.run()),
        then);
  }
}
