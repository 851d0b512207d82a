package dev.mayfly.client.files;

import dev.mayfly.client.files.Uploads.Others;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What the put of a folder does to the files that are already under its prefix. */
final class FolderChange {
  private final ObjectStore store;
  private final KeyList record;
  private final Set<String> recorded;
  private final Set<String> keys;
  private final List<String> deleted = new ArrayList<>();
  private final List<String> kept = new ArrayList<>();

  /** Decides, and changes nothing yet. */
  FolderChange(ObjectStore store, Path local, String prefix, Set<String> keys, Others others)
      throws IOException {
    this.store = store;
    this.keys = keys;
    record = KeyList.storedFrom(store, local, prefix);
    recorded = others == Others.KEEP ? Set.of() : record.read();
    for (ObjectInfo object : store.list(prefix)) {
      String key = object.key();
      if (!keys.contains(key) && isPlainFile(key)) {
        (others == Others.DELETE || recorded.contains(key) ? deleted : kept).add(key);
      }
    }
    // A prefix that gathers files from several puts may hold the only copy of the earlier ones.
    if (!deleted.isEmpty() && !kept.isEmpty()) {
      throw new IOException(
          "'%s' holds files that have gone from %s, such as %s, and files from elsewhere, such as %s; say --add to keep both kinds, or --replace to delete both"
              .formatted(prefix, local, deleted.getFirst(), kept.getFirst()));
    }
  }

  /** The keys that the folder has now, or had before. */
  Set<String> touched() {
    Set<String> touched = new HashSet<>(recorded);
    touched.addAll(keys);
    return touched;
  }

  /** The record names a key before it appears and until it is deleted, so a kill loses none. */
  Uploads.Result commit(Replacement replacement, List<Uploads.Uploaded> stored) throws IOException {
    Set<String> touched = touched();
    if (!touched.equals(recorded)) {
      record.write(touched);
    }
    replacement.commit();
    Deletions.delete(store, deleted);
    if (!touched.equals(keys)) {
      record.write(keys);
    }
    return new Uploads.Result(stored, List.copyOf(deleted), List.copyOf(kept));
  }

  private static boolean isPlainFile(String key) {
    String folder = key.substring(0, Math.max(0, key.lastIndexOf('/')));
    return !key.startsWith(Layout.ROOT)
        && !key.endsWith("/")
        && ManifestKey.parse(folder, key).isEmpty();
  }
}
