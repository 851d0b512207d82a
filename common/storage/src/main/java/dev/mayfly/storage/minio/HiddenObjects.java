package dev.mayfly.storage.minio;

import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.S3Exception;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the objects that lie under a file's name, as {@code a.csv/1.csv} does under {@code a.csv}.
 * No listing of MinIO's shows them, so its disks are asked. MinIO sends whole every file that a
 * pattern matches, so the patterns match nothing that was listed.
 */
final class HiddenObjects {
  /**
   * A disk keeps an object as a folder with {@code xl.meta}, and its data as {@code ID/part.N}. So
   * these match only within another object, directly below it or deeper.
   */
  private static final List<String> BELOW = List.of("/*/xl.meta", "/*/*/*");

  private HiddenObjects() {}

  static void requireNone(
      MinioQuorum quorum,
      MinioDisks disks,
      ObjectStore store,
      String prefix,
      List<ObjectInfo> listed)
      throws IOException {
    Set<String> files =
        listed.stream()
            .map(ObjectInfo::key)
            .filter(key -> !key.endsWith("/") && !key.startsWith("_mayfly/"))
            .collect(Collectors.toSet());
    if (files.isEmpty()) {
      return;
    }
    Set<String> suspects = new TreeSet<>();
    for (String path : ask(quorum, patterns(prefix, files), disks)) {
      List<String> folders = foldersOf(path);
      for (int at = 1; at < folders.size(); at++) {
        if (files.contains(folders.get(at - 1))) {
          suspects.add(folders.get(at));
        }
      }
    }
    for (String name : suspects) {
      // A disk that was away still has what was deleted meanwhile.
      if (!KeyRefusals.wouldVanish(name)
          && (store.has(name) || !store.list(name + "/").isEmpty())) {
        throw new IOException(
            "MinIO leaves '%s' out of its listings, since a file has its folder's name; delete one of them with an S3 tool"
                .formatted(name));
      }
    }
  }

  private static Set<String> ask(MinioQuorum quorum, List<String> patterns, MinioDisks disks)
      throws IOException {
    try {
      return MinioDiskNames.matching(quorum, patterns, disks, quorum.transport::newRetries);
    } catch (S3Exception refusal) {
      throw refusal.status() == 403
          ? new IOException(
              "MinIO does not list a folder that has a file's name, and this key may not look for"
                  + " one; give it admin:InspectData",
              refusal)
          : refusal;
    }
  }

  /** One pattern serves all the files at one depth of a folder that has nothing deeper. */
  private static List<String> patterns(String prefix, Set<String> files) {
    Map<String, Integer> deepest = new HashMap<>();
    for (String file : files) {
      scopesOf(prefix, file).forEach(scope -> deepest.merge(scope, depth(file), Math::max));
    }
    Set<String> patterns = new TreeSet<>();
    for (String file : files) {
      int depth = depth(file);
      patterns.add(
          scopesOf(prefix, file).stream()
              .filter(scope -> deepest.getOrDefault(scope, 0) == depth)
              .findFirst()
              .map(
                  scope ->
                      MinioDiskNames.literally(scope) + "*" + "/*".repeat(depth - depth(scope)))
              .orElseGet(() -> MinioDiskNames.literally(file)));
    }
    return patterns.stream().flatMap(file -> BELOW.stream().map(file::concat)).toList();
  }

  /** The prefix, and then each folder on the way from it to the file. */
  private static List<String> scopesOf(String prefix, String file) {
    return Stream.concat(
            Stream.of(prefix),
            foldersOf(file).stream()
                .filter(folder -> folder.length() >= prefix.length())
                .map(folder -> folder + "/"))
        .toList();
  }

  private static List<String> foldersOf(String key) {
    return IntStream.range(0, key.length())
        .filter(at -> key.charAt(at) == '/')
        .mapToObj(at -> key.substring(0, at))
        .toList();
  }

  private static int depth(String key) {
    return (int) key.chars().filter(letter -> letter == '/').count();
  }
}
