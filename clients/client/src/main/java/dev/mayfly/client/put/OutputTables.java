package dev.mayfly.client.put;

import dev.mayfly.client.input.Location;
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
 * leaves out its outputs, so one stray file would hide them all, and the loss of its last would
 * bring them in.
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

  /** Refuses deletes under a prefix that would turn a table of files into one of outputs. */
  static void requireFilesRemain(
      ObjectStore store, String prefix, Set<String> keys, Set<String> deleted) throws IOException {
    if (deleted.isEmpty()) {
      return;
    }
    NavigableSet<String> gone = new TreeSet<>(deleted);
    NavigableSet<String> left = after(store.list(prefix), keys, deleted);
    for (String folder : gone.stream().flatMap(OutputTables::foldersOf).distinct().toList()) {
      if (takenBy(folder, gone).findAny().isEmpty()
          || !takenBy(folder, left).allMatch(OutputTables::isManifest)) {
        continue;
      }
      Optional<ManifestKey> output =
          firstIfOnlyOutputs(
              folder, folder.startsWith(prefix) ? left : after(store.list(folder), keys, deleted));
      if (output.isPresent()) {
        throw new IllegalArgumentException(
            "'%s' would lose its last file, and the outputs in it, such as '%s', would become that table; remove them first, or publish them elsewhere"
                .formatted(folder, output.get().path()));
      }
    }
  }

  private static NavigableSet<String> after(
      List<ObjectInfo> stored, Set<String> added, Set<String> deleted) {
    NavigableSet<String> keys = sorted(stored);
    keys.removeAll(deleted);
    keys.addAll(added);
    return keys;
  }

  private static Optional<ManifestKey> firstIfOnlyOutputs(
      String folder, NavigableSet<String> keys) {
    return takenBy(folder, keys)
        .findFirst()
        .flatMap(ManifestKey::parse)
        .filter(_ -> takenBy(folder, keys).allMatch(OutputTables::isManifest));
  }

  private static void check(
      String folder, NavigableSet<String> stored, NavigableSet<String> added) {
    Optional<ManifestKey> output = firstIfOnlyOutputs(folder, stored);
    if (output.isPresent() && takenBy(folder, added).findAny().isPresent()) {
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
