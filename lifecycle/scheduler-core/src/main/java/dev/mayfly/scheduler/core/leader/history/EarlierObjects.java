package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.EntryObjects;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds the objects that one entry got before a rebuild's start, that storage lacks, and that the
 * entry has not released since.
 */
final class EarlierObjects {
  private static final int MOST_SUSPECTS = 20_000;
  private static final int CHECKED_AT_ONCE = 1000;

  /** The version is the first of the entry that needs it. */
  record Missing(String key, CommitId addedBy, long version) {}

  private final DiskWitness witness;
  private final CatalogRecord entry;
  private final long upTo;
  private final Consumer<Missing> onMissing;
  private final EntryCopies copies;
  private final List<ObjectRef> laterLists = new ArrayList<>();
  private final Map<ObjectRef, Missing> unchecked = new LinkedHashMap<>();
  private final Map<String, Missing> suspects = new LinkedHashMap<>();

  /** The head that the next commit to be visited made. The rebuild checks the last by itself. */
  private String head;

  /** It reports the newest first, and reads some commits' copies ahead. */
  EarlierObjects(
      DiskWitness witness,
      CatalogRecord entry,
      List<CommitId> ahead,
      long upTo,
      Consumer<Missing> onMissing) {
    this.witness = witness;
    this.entry = entry;
    this.upTo = upTo;
    this.onMissing = onMissing;
    copies = new EntryCopies(entry.getId(), new CopiesAhead(witness::run, ahead));
    head = entry.getHead().getKey();
  }

  /** Calls back with the commit whose copy it could not read, if that ended it. */
  void check(Consumer<Optional<CommitId>> then) {
    copies.walk(
        entry.getHeadFrom(),
        this::visit,
        _ -> false,
        unread -> look(() -> judge(() -> then.accept(unread))));
  }

  /** The keys of a version that is undone vouch for nothing already, so its loss is not news. */
  private void visit(CommitId commit, EntryObjects added, Runnable then) {
    laterLists.addAll(added.getReleaseListsList());
    if (commit.getSequence() <= upTo && !Spans.isWhollyUndone(entry, added.getVersion())) {
      for (ObjectRef object : added.getObjectsList()) {
        if (!object.getKey().equals(head) && !object.getKey().equals(added.getReplacedHead())) {
          unchecked.put(object, new Missing(object.getKey(), commit, added.getVersion()));
        }
      }
    }
    head = added.getReplacedHead();
    if (unchecked.size() < CHECKED_AT_ONCE) {
      then.run();
    } else {
      look(suspects.size() < MOST_SUSPECTS ? then : () -> judge(then));
    }
  }

  private void look(Runnable then) {
    witness.findAbsent(
        List.copyOf(unchecked.keySet()),
        absent -> {
          unchecked.values().stream()
              .filter(object -> absent.contains(object.key()))
              .forEach(object -> suspects.put(object.key(), object));
          unchecked.clear();
          then.run();
        });
  }

  private void judge(Runnable then) {
    clearFrom(
        laterLists.size() - 1,
        () -> {
          suspects.values().forEach(onMissing);
          suspects.clear();
          then.run();
        });
  }

  /** The oldest lists come first, since most files are released soon or never. */
  private void clearFrom(int list, Runnable then) {
    if (list < 0 || suspects.isEmpty()) {
      then.run();
      return;
    }
    copies.read(
        laterLists.get(list),
        released -> {
          released.ifPresent(keys -> keys.forEach(suspects::remove));
          clearFrom(list - 1, then);
        });
  }
}
