package dev.mayfly.client.files;

import static java.util.function.Predicate.not;

import dev.mayfly.client.files.Uploads.Others;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a put does to the files that are already under its prefix. */
final class FolderChange {
  private final ObjectStore store;
  private final PutJournal journal;
  private final String prefix;
  private final Set<String> keys;
  private final boolean replaces;

  /** What the local folder has stored. A single file has no such record. */
  private final @Nullable KeyList record;

  private final Set<String> recorded = new HashSet<>();
  private final Set<String> deleted = new LinkedHashSet<>();
  private final List<String> kept = new ArrayList<>();

  /** The journal's entries for earlier puts that did not finish, and that this one makes good. */
  private List<String> repaired = List.of();

  private FolderChange(
      ObjectStore store,
      String prefix,
      Set<String> keys,
      boolean replaces,
      @Nullable KeyList record) {
    this.store = store;
    this.journal = new PutJournal(store);
    this.prefix = prefix;
    this.keys = keys;
    this.replaces = replaces;
    this.record = record;
  }

  static FolderChange ofFile(ObjectStore store, String prefix, Set<String> key) {
    return new FolderChange(store, prefix, key, false, null);
  }

  /** Decides, and changes nothing yet. */
  static FolderChange ofFolder(
      ObjectStore store, Path local, String prefix, Set<String> keys, Others others)
      throws IOException {
    KeyList record = KeyList.storedFrom(store, local, prefix);
    var change = new FolderChange(store, prefix, keys, others == Others.DELETE, record);
    change.recorded.addAll(record.read());
    for (ObjectInfo object : store.list(prefix)) {
      String key = object.key();
      if (keys.contains(key) || !isPlainFile(key)) {
        continue;
      }
      // A folder that is refilled each day looks the same as one that is exported again.
      if (others == Others.ASK && change.recorded.contains(key)) {
        throw new IOException(
            "'%s' holds files that have gone from %s since it was last put, such as %s; say --add to keep them, or --replace to delete every file there that the folder does not have"
                .formatted(prefix, local, key));
      }
      (change.replaces ? change.deleted : change.kept).add(key);
    }
    return change;
  }

  /** Refuses names that can't be stored, and ends the uploads of earlier puts of the same keys. */
  Replacement begin() throws IOException {
    var _ = NameClashes.check(store, prefix, keys, deleted);
    repaired = journal.unendedWithin(this::decides);
    return new Replacement(store, prefix, this::decides);
  }

  Uploads.Result commit(Replacement replacement, List<Uploads.Uploaded> stored) throws IOException {
    // Again, since sending the files may have taken hours.
    Set<String> inTheWay = NameClashes.check(store, prefix, keys, deleted);
    // The record names a key before it appears and until it is deleted, so a kill loses none.
    record(union(recorded, keys));
    journal.change(
        union(keys, deleted),
        () -> {
          Deletions.delete(store, List.copyOf(inTheWay));
          replacement.commit();
          Deletions.delete(store, deleted.stream().filter(not(inTheWay::contains)).toList());
          return stored;
        });
    for (String entry : repaired) {
      journal.end(entry);
    }
    record(keys);
    return new Uploads.Result(stored, List.copyOf(deleted), List.copyOf(kept));
  }

  /** Whether this put leaves a key as its user wants it, whatever was there. */
  private boolean decides(String key) {
    return keys.contains(key) || (replaces && key.startsWith(prefix) && isPlainFile(key));
  }

  private void record(Set<String> stored) throws IOException {
    if (record != null && !stored.equals(recorded)) {
      record.write(stored);
      recorded.clear();
      recorded.addAll(stored);
    }
  }

  private static Set<String> union(Set<String> some, Set<String> more) {
    Set<String> all = new HashSet<>(some);
    all.addAll(more);
    return all;
  }

  private static boolean isPlainFile(String key) {
    String folder = key.substring(0, Math.max(0, key.lastIndexOf('/')));
    return !key.startsWith(Layout.ROOT)
        && !key.endsWith("/")
        && ManifestKey.parse(folder, key).isEmpty();
  }
}
