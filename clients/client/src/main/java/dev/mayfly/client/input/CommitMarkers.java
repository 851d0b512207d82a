package dev.mayfly.client.input;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.Parallel;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Leaves out the files that Databricks' markers show not to be data. A write with the id N puts
 * {@code _started_N} in a folder, then files with {@code tid-N-} in their names, and last {@code
 * _committed_N}, which lists the files that it adds and removes. The files of failed writes and
 * tasks, and those that were overwritten, stay until a vacuum deletes them and then the markers.
 */
final class CommitMarkers {
  private static final Pattern MARKER = Pattern.compile("(.*/)?_(started|committed)_(\\d+)");
  private static final Pattern WRITTEN = Pattern.compile("(.*/)?[^/]*\\btid-(\\d+)-[^/]*");

  private final Set<String> writes = new HashSet<>();
  private final Set<String> added = new HashSet<>();
  private final Set<String> removed = new HashSet<>();

  private record Commit(List<String> added, List<String> removed) {}

  private CommitMarkers() {}

  /**
   * Returns those of the files that are data.
   *
   * @param spelled what all their keys start with
   * @param listed every key that does
   */
  static List<ObjectInfo> committed(
      ObjectStore store, String spelled, List<ObjectInfo> listed, List<ObjectInfo> files)
      throws IOException {
    List<ObjectInfo> beside = List.of();
    // A glob such as t/part-* is listed without the markers beside its files.
    if (!spelled.equals(folder(spelled))
        && files.stream()
            .map(ObjectInfo::key)
            .anyMatch(key -> key.contains("tid-") && folder(key).equals(folder(spelled)))) {
      beside = store.list(folder(spelled) + "_");
    }
    List<String> markers =
        Stream.concat(listed.stream(), beside.stream())
            .map(ObjectInfo::key)
            .filter(key -> key.contains("_started_") || key.contains("_committed_"))
            .filter(key -> MARKER.matcher(key).matches())
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    if (markers.isEmpty()) {
      return files;
    }
    Set<String> folders =
        files.stream().map(file -> folder(file.key())).collect(Collectors.toSet());
    markers.removeIf(key -> !folders.contains(folder(key)));
    CommitMarkers known = new CommitMarkers();
    markers.forEach(key -> known.writes.add(folder(key) + key.substring(key.lastIndexOf('_') + 1)));
    List<String> commits =
        markers.stream()
            .filter(key -> key.startsWith("_committed_", folder(key).length()))
            .toList();
    for (Commit commit : Parallel.map(commits, Parallel.TRANSFERS, key -> read(store, key))) {
      known.added.addAll(commit.added());
      known.removed.addAll(commit.removed());
    }
    return files.stream().filter(file -> known.isData(file.key())).toList();
  }

  /** The folder whose files a key judges, if it is a marker. */
  static Optional<String> folderJudgedBy(String key) {
    return MARKER.matcher(key).matches() ? Optional.of(folder(key)) : Optional.empty();
  }

  /** Whether a key is a marker, or shows that there may be markers beside it. */
  static boolean mayMatter(String key) {
    return key.indexOf("tid-", folder(key).length()) >= 0
        || (key.startsWith("_", folder(key).length()) && MARKER.matcher(key).matches());
  }

  private boolean isData(String key) {
    Matcher written = WRITTEN.matcher(key);
    boolean needsCommit = written.matches() && writes.contains(folder(key) + written.group(2));
    return !removed.contains(key) && (!needsCommit || added.contains(key));
  }

  private static Commit read(ObjectStore store, String key) throws IOException {
    try {
      JsonNode marker = JsonMapper.shared().readTree(store.get(key));
      return new Commit(keys(key, marker.required("added")), keys(key, marker.path("removed")));
    } catch (JacksonException e) {
      throw new BadInputException(
          key
              + " is a commit marker that can't be read, so it is unclear which files of its folder"
              + " are data; write that folder again",
          e);
    }
  }

  private static List<String> keys(String marker, JsonNode names) {
    return names.valueStream().map(name -> folder(marker) + name.asString()).toList();
  }

  private static String folder(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }
}
