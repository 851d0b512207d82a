package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CommitId;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads the copies of commits, and puts back from their spares those that storage has lost. */
public record SpareCopies(EntryCopies.Storage storage) {
  /** Where a commit is stored. */
  public static List<String> keysOf(CommitId commit) {
    String copy = CatalogObjects.copyKey(commit);
    return List.of(copy, CatalogObjects.spareOf(copy));
  }

  /** Calls back with the bytes of a copy, which are sound if its spare is. */
  public void read(CommitId commit, Consumer<ByteString> then) {
    String key = CatalogObjects.copyKey(commit);
    get(
        key,
        bytes -> {
          if (CatalogObjects.isIntact(bytes)) {
            then.accept(bytes);
          } else {
            get(CatalogObjects.spareOf(key), spare -> putBack(key, spare, then));
          }
        });
  }

  private void putBack(String key, ByteString spare, Consumer<ByteString> then) {
    if (CatalogObjects.isIntact(spare)) {
      storage.run(new Effect.Put(key, spare), _ -> then.accept(spare));
    } else {
      then.accept(ByteString.EMPTY);
    }
  }

  private void get(String key, Consumer<ByteString> then) {
    storage.run(
        new Effect.Get(key, CatalogObjects.MOST_BYTES),
        got -> then.accept(((Event.Got) got).bytes()));
  }

  /** Afterwards a listing of the copies shows every commit that has a sound spare. */
  void putBackUnlisted(Runnable then) {
    Steps.inPages(
        storage,
        new Effect.ListPage(CatalogObjects.SPARES, ""),
        (spares, next) -> {
          Map<String, List<CommitId>> byThousand =
              spares.stream()
                  .map(
                      spare ->
                          CatalogObjects.COPIES + spare.substring(CatalogObjects.SPARES.length()))
                  .flatMap(copy -> CatalogObjects.commitAt(copy).stream())
                  .collect(
                      Collectors.groupingBy(
                          id -> CopyChain.thousandOf(id.getSequence()),
                          LinkedHashMap::new,
                          Collectors.toList()));
          Steps.inTurn(
              List.copyOf(byThousand.entrySet()),
              (some, done) -> putBackUnlisted(some.getKey(), some.getValue(), done),
              next);
        },
        then);
  }

  private void putBackUnlisted(String prefix, List<CommitId> spared, Runnable then) {
    storage.run(
        new Effect.ListKeys(prefix),
        listed -> {
          Set<String> copies = Set.copyOf(((Event.Listed) listed).keys());
          Steps.inBatches(
              spared.stream().filter(id -> !copies.contains(CatalogObjects.copyKey(id))).toList(),
              CopyChain.READ_AT_ONCE,
              (batch, next) -> Steps.forAll(batch, (id, done) -> read(id, _ -> done.run()), next),
              then);
        });
  }
}
