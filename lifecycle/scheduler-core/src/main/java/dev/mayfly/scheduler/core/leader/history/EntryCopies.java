package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.EntryObjects;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads what one entry's commits added and released. It holds one copy or list at a time. */
public record EntryCopies(String entry, Storage storage) {
  /** Work that does not call back has ended the reading. */
  public interface Storage {
    void run(Effect.StorageWork work, Consumer<Event.ChoreResult> then);
  }

  /** Is shown one commit's part. */
  public interface Visitor {
    void visit(CommitId commit, EntryObjects added, Runnable then);
  }

  /**
   * Goes from a commit back to the entry's first, or to one that proves to be the last that is
   * wanted. Calls back with the commit whose copy it could not read, if that ended it.
   */
  public void walk(
      CommitId commit,
      Visitor visitor,
      Predicate<EntryObjects> isLast,
      Consumer<Optional<CommitId>> then) {
    if (commit.getSequence() == 0) {
      then.accept(Optional.empty());
      return;
    }
    new SpareCopies(storage)
        .read(
            commit,
            bytes -> {
              Optional<EntryObjects> own =
                  CatalogObjects.copy(commit, bytes).stream()
                      .flatMap(copy -> copy.getAddedList().stream())
                      .filter(added -> added.getId().equals(entry))
                      .filter(added -> added.getPrevious().getSequence() < commit.getSequence())
                      .findFirst();
              if (own.isEmpty()) {
                then.accept(Optional.of(commit));
                return;
              }
              EntryObjects added = own.get();
              visitor.visit(
                  commit,
                  added,
                  () ->
                      walk(
                          isLast.test(added) ? CommitId.getDefaultInstance() : added.getPrevious(),
                          visitor,
                          isLast,
                          then));
            });
  }

  /** Calls back with the keys in a list of released objects, unless it is missing or damaged. */
  public void read(ObjectRef list, Consumer<Optional<List<String>>> then) {
    storage.run(
        new Effect.Get(list.getKey(), CatalogObjects.RELEASE_LIST_BYTES),
        got -> then.accept(CatalogObjects.releasedBy(list, ((Event.Got) got).bytes())));
  }
}
