package dev.mayfly.client.put;

import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ObjectStore.Gate;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;

/**
 * Deletes keys that may be put again. No store can be told to spare a newer file of the same bytes
 * from a late try of a delete, so the bucket names the keys for as long as one could arrive, and
 * nothing is put there meanwhile.
 */
final class Deletions {
  private static final String FOLDER = KeyList.FOLDER + "deleting/";

  /**
   * Storage refuses a request 15 minutes after it was signed. A later client's clock may be 15
   * minutes ahead of the store's, and the tries of one batch are signed within {@link #TRIES}.
   */
  static final Duration IN_DOUBT = Duration.ofMinutes(35);

  private static final Duration TRIES = Duration.ofMinutes(5);
  private static final int BATCH = 1_000;

  /** One of a store's ways to delete. */
  private interface Way {
    boolean delete(List<String> keys, Gate gate) throws IOException;
  }

  private Deletions() {}

  /** Sends each try only after the keys are noted, and after it has then passed the gate. */
  static void delete(ObjectStore store, List<String> keys, Gate gate) throws IOException {
    delete(store, keys, gate, store::deleteCleanly);
  }

  /** The same, for keys that an interrupted put was changing. */
  static void deleteAgain(ObjectStore store, List<String> keys, Gate gate) throws IOException {
    delete(store, keys, gate, store::deleteAgain);
  }

  private static void delete(ObjectStore store, List<String> keys, Gate gate, Way way)
      throws IOException {
    for (List<String> batch : keys.stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
      deleteBatch(store, batch, gate, way);
    }
  }

  private static void deleteBatch(ObjectStore store, List<String> keys, Gate gate, Way way)
      throws IOException {
    Instant noted = Instant.now();
    String name = FOLDER + noted.plus(IN_DOUBT).getEpochSecond() + "-" + UUID.randomUUID();
    new KeyList(store, name).write(keys);
    AtomicBoolean inDoubt = new AtomicBoolean();
    Gate inTime =
        () -> {
          gate.pass();
          if (Instant.now().isAfter(noted.plus(TRIES))) {
            throw new IOException(
                "this put stood still for too long to delete safely; run it again");
          }
          inDoubt.set(true);
        };
    try {
      inDoubt.set(!way.delete(keys, inTime));
    } finally {
      if (!inDoubt.get()) {
        store.delete(List.of(name));
      }
    }
  }

  /** Refuses keys that an earlier delete could still remove, and forgets those that can't. */
  static void requireNoneUnderWay(ObjectStore store, Set<String> keys) throws IOException {
    NavigableSet<String> sorted = new TreeSet<>(keys);
    for (ObjectInfo list : store.list(FOLDER)) {
      String name = list.key();
      Instant until =
          Instant.ofEpochSecond(
              Long.parseLong(name, FOLDER.length(), name.indexOf('-', FOLDER.length()), 10));
      if (until.isBefore(Instant.now())) {
        store.delete(List.of(name));
        continue;
      }
      // On MinIO, a delete may first store an empty file, which would hide a folder of its name.
      Optional<String> doomed =
          new KeyList(store, name)
              .read().stream()
                  .filter(
                      key ->
                          keys.contains(key)
                              || (store.hidesFolders() && hasUnder(sorted, key + "/")))
                  .findFirst();
      if (doomed.isPresent()) {
        throw new IOException(
            "an earlier put deleted %s, and a try that storage did not answer could still remove a new file of that name; give the file another name, or put it after %s"
                .formatted(doomed.get(), until));
      }
    }
  }

  private static boolean hasUnder(NavigableSet<String> keys, String folder) {
    String next = keys.ceiling(folder);
    return next != null && next.startsWith(folder);
  }
}
