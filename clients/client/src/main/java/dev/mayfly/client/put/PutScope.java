package dev.mayfly.client.put;

import dev.mayfly.client.bucket.RememberedListings;
import dev.mayfly.client.files.Uploads.Others;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a put asks for: some keys under a prefix, and what becomes of the files that are there.
 *
 * @param isFolder false for a single file, which leaves the others alone
 */
public record PutScope(
    Path local, boolean isFolder, String prefix, Set<String> keys, Others others) {
  /** Later than any tombstone. */
  private static final long COMING_VERSION = 999_999_999;

  /**
   * What it would do to the bucket as it is.
   *
   * @param recorded the keys that the local folder has stored before
   * @param inTheWay those of the deleted keys that must go before the new ones can appear
   */
  public record Survey(
      Set<String> recorded, List<String> deleted, Set<String> inTheWay, List<String> kept) {}

  public boolean replaces() {
    return others == Others.DELETE;
  }

  /** Whether this put leaves a key as its user wants it, whatever was there. */
  boolean decides(String key) {
    return keys.contains(key) || (replaces() && key.startsWith(prefix) && isPlainFile(key));
  }

  /** Where a folder notes the keys that it has stored. */
  KeyList record(ObjectStore store) {
    return KeyList.storedFrom(store, local, prefix);
  }

  /**
   * Decides, and changes nothing. It refuses names that can't be stored.
   *
   * @param outputs the paths at which jobs may yet publish
   */
  public Survey survey(ObjectStore bucket, List<String> outputs) throws IOException {
    ObjectStore store = new RememberedListings(bucket);
    OutputTables.requireUnchanged(store, prefix, keys);
    Set<String> recorded = isFolder ? record(bucket).read() : Set.of();
    List<String> rest = new ArrayList<>();
    for (ObjectInfo object : isFolder ? store.list(prefix) : List.<ObjectInfo>of()) {
      String key = object.key();
      if (keys.contains(key) || !isPlainFile(key)) {
        continue;
      }
      // A folder that is refilled each day looks the same as one that is exported again.
      if (others == Others.ASK && recorded.contains(key)) {
        throw new IOException(
            "'%s' holds files that have gone from %s since it was last put, such as %s; say --add to keep them, or --replace to delete every file there that the folder does not have"
                .formatted(prefix, local, key));
      }
      rest.add(key);
    }
    List<String> deleted = replaces() ? rest : List.of();
    OutputTables.requireFilesRemain(store, prefix, keys, Set.copyOf(deleted));
    Set<String> inTheWay = NameClashes.check(store, prefix, keys, Set.copyOf(deleted));
    if (!outputs.isEmpty()) {
      requireRoomBeside(new AsIfPublished(store, outputs), Set.copyOf(deleted));
    }
    return new Survey(recorded, deleted, inTheWay, replaces() ? List.of() : rest);
  }

  /** A job that was reserved before this put took its turn comes first, however long it runs. */
  private void requireRoomBeside(ObjectStore future, Set<String> deleted) throws IOException {
    try {
      OutputTables.requireUnchanged(future, prefix, keys);
      OutputTables.requireFilesRemain(future, prefix, keys, deleted);
      var _ = NameClashes.check(future, prefix, keys, deleted);
    } catch (IllegalArgumentException | NameClashes.Clash e) {
      throw new IOException("a job is about to publish there, and then " + e.getMessage(), e);
    }
  }

  private static boolean isPlainFile(String key) {
    String folder = key.substring(0, Math.max(0, key.lastIndexOf('/')));
    return !key.startsWith(Layout.ROOT)
        && !key.endsWith("/")
        && ManifestKey.parse(folder, key).isEmpty();
  }

  /** Lists a manifest at each of some paths. */
  private static final class AsIfPublished extends ForwardingStore {
    private final List<ObjectInfo> manifests;

    AsIfPublished(ObjectStore store, List<String> outputs) {
      super(store);
      manifests =
          outputs.stream()
              .map(path -> new ManifestKey(path, COMING_VERSION, "next").toString())
              .map(key -> new ObjectInfo(key, 1, ""))
              .toList();
    }

    @Override
    public List<ObjectInfo> list(String prefix) throws IOException {
      return Stream.concat(
              behind.list(prefix).stream(),
              manifests.stream().filter(each -> each.key().startsWith(prefix)))
          .sorted(Comparator.comparing(ObjectInfo::key, Keys::compare))
          .toList();
    }
  }
}
