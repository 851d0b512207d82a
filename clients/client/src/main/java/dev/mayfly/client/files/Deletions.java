package dev.mayfly.client.files;

import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Gatherers;

/**
 * Deletes keys that may be put again. No store can be told to ignore a late try of a delete, so the
 * bucket names the keys for as long as one could arrive, and nothing is put there meanwhile.
 */
final class Deletions {
  private static final String FOLDER = KeyList.FOLDER + "deleting/";

  /**
   * Storage refuses a request 15 minutes after it was signed. A later client's clock may be 15
   * minutes ahead of the store's, and the tries of one batch take under 5.
   */
  static final Duration IN_DOUBT = Duration.ofMinutes(35);

  private static final int BATCH = 1_000;

  private Deletions() {}

  static void delete(ObjectStore store, List<String> keys) throws IOException {
    for (List<String> batch : keys.stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
      long until = Instant.now().plus(IN_DOUBT).getEpochSecond();
      String name = FOLDER + until + "-" + UUID.randomUUID();
      new KeyList(store, name).write(batch);
      if (store.deleteCleanly(batch)) {
        store.delete(List.of(name));
      }
    }
  }

  /** Refuses keys that an earlier delete could still remove, and forgets those that can't. */
  static void requireNoneUnderWay(ObjectStore store, Set<String> keys) throws IOException {
    for (ObjectInfo list : store.list(FOLDER)) {
      String name = list.key();
      Instant until =
          Instant.ofEpochSecond(
              Long.parseLong(name, FOLDER.length(), name.indexOf('-', FOLDER.length()), 10));
      if (until.isBefore(Instant.now())) {
        store.delete(List.of(name));
        continue;
      }
      Optional<String> doomed =
          new KeyList(store, name).read().stream().filter(keys::contains).findFirst();
      if (doomed.isPresent()) {
        throw new IOException(
            "an earlier put deleted %s, and a try that storage did not answer could still remove a new file of that name; give the file another name, or put it after %s"
                .formatted(doomed.get(), until));
      }
    }
  }
}
