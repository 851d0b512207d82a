package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.EntryObjects;
import dev.mayfly.proto.EntryRelease;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.Span;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.leader.history.Ancestry;
import dev.mayfly.scheduler.core.leader.history.EntryCopies;
import dev.mayfly.scheduler.core.leader.history.Steps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds and deletes what an entry has released, by following its commits' copies from the newest
 * back. It lists the copies only to get past a missing one, and holds one copy and one list at a
 * time.
 *
 * <p>All the heads go in a first pass. So a head that is still there lacks nothing by a deletion,
 * which is how a rebuild knows that a table is whole without checking its oldest files.
 */
final class ReleasedObjects {
  private static final int MOST_LISTED = 100_000;
  private static final int KEYS_AT_ONCE = 1000;

  private final EntryRelease release;
  private final long below;
  private final List<Span> eras;
  private final EntryCopies.Storage storage;
  private final boolean everything;
  private final List<String> doomed = new ArrayList<>();
  private final EntryCopies copies;
  private final List<ObjectRef> lists = new ArrayList<>();

  /** Job code wrote the lists, so these may name anything, such as another table's files. */
  private final Set<String> listed = new HashSet<>();

  private boolean foundAll = true;

  /** It spares what the version {@code below}, or a later one, needs. */
  ReleasedObjects(EntryRelease release, long below, List<Span> eras, EntryCopies.Storage storage) {
    this.eras = eras;
    this.release = release;
    this.below = below;
    this.storage = storage;
    copies = new EntryCopies(release.getId(), storage);
    everything = release.getDropped() && below == release.getReleased();
  }

  /** Calls back with false if a copy or a list could not be read, so that some objects stay. */
  void delete(Consumer<Boolean> then) {
    if (everything) {
      doomed.add(release.getLastHead());
    }
    Runnable finish = () -> flush(1, () -> then.accept(foundAll));
    walk(this::deleteHeads, () -> deleteOthers(finish));
  }

  private void walk(BiConsumer<EntryObjects, Runnable> visit, Runnable then) {
    walkFrom(
        release.getHeadFrom(),
        (_, added, next) -> {
          if (added.getVersion() <= below) {
            visit.accept(added, next);
          } else {
            next.run();
          }
        },
        added -> !everything && added.getVersion() <= release.getDeleted() + 1,
        () -> flush(1, then));
  }

  private void walkFrom(
      CommitId commit, EntryCopies.Visitor visitor, Predicate<EntryObjects> isLast, Runnable then) {
    copies.walk(
        commit,
        visitor,
        isLast,
        unread ->
            unread.ifPresentOrElse(
                gap -> stepOver(gap, earlier -> walkFrom(earlier, visitor, isLast, then)), then));
  }

  /**
   * Calls back with the entry's last commit before one whose copy can't be read. That one wrote in
   * its job's folder.
   */
  private void stepOver(CommitId gap, Consumer<CommitId> then) {
    foundAll = false;
    String folder = Layout.jobFolder(gap.getJob());
    List<String> own = listed.stream().filter(key -> key.startsWith(folder)).toList();
    Runnable none = () -> then.accept(CommitId.getDefaultInstance());
    Ancestry ancestry =
        new Ancestry(
            storage,
            eras,
            gap,
            (commits, next) ->
                commits.stream()
                    .filter(commit -> commit.standing() == Ancestry.Standing.ANCESTOR)
                    .filter(commit -> !commit.id().equals(gap))
                    .filter(commit -> commit.copy().filter(this::addsToEntry).isPresent())
                    .findFirst()
                    .ifPresentOrElse(commit -> then.accept(commit.id()), next));
    boolean madeTheEntry = release.getId().startsWith(gap.getJob() + "-");
    doom(own.stream().filter(listed::remove), madeTheEntry ? none : () -> ancestry.walkBelow(none));
  }

  private boolean addsToEntry(CatalogCommit copy) {
    return copy.getAddedList().stream().anyMatch(added -> added.getId().equals(release.getId()));
  }

  private void deleteHeads(EntryObjects added, Runnable then) {
    lists.addAll(added.getReleaseListsList());
    doom(Stream.of(added.getReplacedHead()), then);
  }

  private void deleteOthers(Runnable then) {
    if (everything) {
      walk((added, next) -> doom(CatalogObjects.allOf(added).map(ObjectRef::getKey), next), then);
    } else {
      Steps.inTurn(lists, this::deleteListed, () -> doomOwnListed(then));
    }
  }

  private void deleteListed(ObjectRef list, Runnable then) {
    copies.read(
        list,
        keys -> {
          foundAll &= keys.isPresent();
          keys.ifPresent(listed::addAll);
          if (listed.size() < MOST_LISTED) {
            then.run();
          } else {
            doomOwnListed(then);
          }
        });
  }

  /** A listed object goes only if one of this entry's commits added it. */
  private void doomOwnListed(Runnable then) {
    walkFrom(
        listed.isEmpty() ? CommitId.getDefaultInstance() : release.getHeadFrom(),
        (_, added, next) ->
            doom(CatalogObjects.allOf(added).map(ObjectRef::getKey).filter(listed::remove), next),
        _ -> listed.isEmpty(),
        () -> {
          listed.clear();
          then.run();
        });
  }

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
