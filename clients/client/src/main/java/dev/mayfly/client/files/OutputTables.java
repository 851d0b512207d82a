package dev.mayfly.client.files;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps files out of folders that hold only outputs. A table with any plain file, at any depth,
 * leaves out its outputs, so one stray file would hide them all.
 */
final class OutputTables {
  private OutputTables() {}

  /** Refuses new keys under a prefix if any folder that they lie in is a table of outputs. */
  static void requireUnchanged(ObjectStore store, String prefix, Set<String> keys)
      throws IOException {
    NavigableSet<String> added = new TreeSet<>(keys);
    for (String folder : foldersOf(prefix).toList()) {
      // The first page settles it for a folder of logs, however large.
      if (takenBy(folder, sorted(store.listSome(folder))).allMatch(OutputTables::isManifest)) {
        check(folder, sorted(store.list(folder)), added);
      }
    }
    List<String> inner =
        keys.stream()
            .flatMap(OutputTables::foldersOf)
            .filter(folder -> folder.length() > prefix.length())
            .distinct()
            .toList();
    NavigableSet<String> stored = sorted(inner.isEmpty() ? List.of() : store.list(prefix));
    inner.forEach(folder -> check(folder, stored, added));
  }

  private static void check(
      String folder, NavigableSet<String> stored, NavigableSet<String> added) {
    Optional<ManifestKey> output = takenBy(folder, stored).findFirst().flatMap(ManifestKey::parse);
    if (output.isPresent()
        && takenBy(folder, stored).allMatch(OutputTables::isManifest)
        && takenBy(folder, added).findAny().isPresent()) {
      throw new IllegalArgumentException(
          "'%s' is a table of published outputs, such as '%s', and files anywhere in it would take their place; choose a prefix outside it"
              .formatted(folder, output.get().path()));
    }
  }

  /** The folders that a key lies in, outermost first, each with its last slash. */
  static Stream<String> foldersOf(String key) {
    return IntStream.range(0, key.length())
        .filter(at -> key.charAt(at) == '/')
        .mapToObj(slash -> key.substring(0, slash + 1));
  }

  private static Stream<String> takenBy(String folder, NavigableSet<String> keys) {
    Location table = Location.literal(folder);
    return keys.tailSet(folder).stream()
        .takeWhile(key -> key.startsWith(folder))
        .filter(key -> !key.endsWith("/") && table.takes(key));
  }

  private static boolean isManifest(String key) {
    return ManifestKey.parse(key).isPresent();
  }

  private static NavigableSet<String> sorted(List<ObjectInfo> objects) {
    return new TreeSet<>(
        ManifestKey.withoutRemoved(objects, ObjectInfo::key).stream()
            .map(ObjectInfo::key)
            .toList());
  }
}
