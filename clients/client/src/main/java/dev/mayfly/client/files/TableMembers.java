package dev.mayfly.client.files;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ObjectInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * What a location takes of the objects that it covers. It is a table of files or a table of
 * outputs, never both, and an output never includes those inside it. So a result that is published
 * among someone's files, or under someone's output, does not become part of their table.
 *
 * @param files plain files, in key order
 * @param outputs output paths, each of which stands for its newest version
 * @param passedOver output paths that are left out because there are files
 */
record TableMembers(List<ObjectInfo> files, List<String> outputs, List<String> passedOver) {
  /** Each alternative of a glob's braces is a location of its own, so braces can mix the kinds. */
  static TableMembers of(List<ObjectInfo> covered, List<Predicate<String>> alternatives) {
    Set<ObjectInfo> files = new HashSet<>();
    Set<String> outputs = new TreeSet<>();
    Set<String> passedOver = new TreeSet<>();
    for (Predicate<String> alternative : alternatives) {
      Set<String> published = new HashSet<>();
      boolean hasFiles = false;
      for (ObjectInfo object : covered) {
        if (alternative.test(object.key())) {
          Optional<ManifestKey> manifest = ManifestKey.parse(object.key());
          if (manifest.isPresent()) {
            published.add(manifest.get().path());
          } else {
            files.add(object);
            hasFiles = true;
          }
        }
      }
      (hasFiles ? passedOver : outputs).addAll(ManifestKey.outermost(published));
    }
    passedOver.removeAll(outputs);
    return new TableMembers(
        covered.stream().filter(files::contains).toList(),
        List.copyOf(outputs),
        List.copyOf(passedOver));
  }
}
