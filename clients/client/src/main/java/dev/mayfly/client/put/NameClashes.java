package dev.mayfly.client.put;

import dev.mayfly.client.Parallel;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a name from being both a file and a folder. MinIO stores both, and from then on leaves the
 * folder out of every listing.
 */
final class NameClashes {
  private NameClashes() {}

  /** The refusal of a name, as opposed to a failure of storage. */
  static final class Clash extends IOException {
    private static final long serialVersionUID = 1;

    Clash(String message) {
      super(message);
    }
  }

  /**
   * Refuses new keys under a prefix that clash with stored ones, unless those are to be deleted.
   *
   * @return the doomed keys that are in the way
   */
  static Set<String> check(ObjectStore store, String prefix, Set<String> keys, Set<String> doomed)
      throws IOException {
    NavigableSet<String> stored = new TreeSet<>();
    around(store, prefix, keys).forEach(object -> stored.add(object.key()));
    // MinIO shows a tombstone again once the file has gone, and until then no job can publish
    // there.
    stored.removeIf(key -> ManifestKey.parse(key).filter(ManifestKey::isTombstone).isPresent());
    Set<String> inTheWay = new TreeSet<>();
    for (String key : keys) {
      // The character after a slash is a zero.
      List<String> clashing = new ArrayList<>(stored.subSet(key + "/", key + "0"));
      namesAbove(key).stream().filter(stored::contains).forEach(clashing::add);
      for (String other : clashing) {
        if (!doomed.contains(other)) {
          throw new Clash(
              "%s can't be stored beside %s, since '%s' would be both a file and a folder; give one of them another name"
                  .formatted(key, other, key.length() < other.length() ? key : other));
        }
        inTheWay.add(other);
      }
    }
    return inTheWay;
  }

  private static List<ObjectInfo> around(ObjectStore store, String prefix, Set<String> keys)
      throws IOException {
    String first = keys.iterator().next();
    boolean alone = keys.size() == 1;
    List<ObjectInfo> found = new ArrayList<>(store.list(alone ? first + "/" : prefix));
    Parallel.map(namesAbove(alone ? first : prefix), Parallel.TRANSFERS, store::head).stream()
        .flatMap(Optional::stream)
        .forEach(found::add);
    return found;
  }

  private static List<String> namesAbove(String key) {
    return OutputTables.foldersOf(key)
        .map(folder -> folder.substring(0, folder.length() - 1))
        .toList();
  }
}
