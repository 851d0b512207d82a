package dev.mayfly.client.input;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.storage.ObjectInfo;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The empty objects that some tools store under a folder's name. MinIO lists such a marker in place
 * of all that the folder holds, and no request tells whether it holds anything.
 */
record FolderMarkers(List<String> keys) {
  static final FolderMarkers NONE = new FolderMarkers(List.of());

  /** A name with an extension, which a log's number may follow, a part of Hadoop's, or a flag. */
  private static final Pattern FILE =
      Pattern.compile(
          "(?i)(?<![^/])([^/=]*\\.[a-z]\\w*([.-][\\d-]+)?|part-[^/]*|\\d+_\\d+|success|done|ready)$");

  /** Of an upload in parts, as every {@code put} is. A marker is stored in one request. */
  private static final Pattern UPLOADED = Pattern.compile("-\\d+\"?$");

  private static final Pattern NUMBERING = Pattern.compile("[\\d._-]");

  /** Those in a listing that shows nothing under their names, and no sign that they are files. */
  static FolderMarkers in(NavigableMap<String, ObjectInfo> listed) {
    List<String> suspects =
        listed.values().stream()
            .filter(object -> object.size() == 0 && !UPLOADED.matcher(object.etag()).find())
            .map(ObjectInfo::key)
            .filter(key -> !FILE.matcher(key).find() && Resolver.under(listed, key + "/").isEmpty())
            .toList();
    if (suspects.isEmpty()) {
      return NONE;
    }
    Set<String> seriesOfFiles =
        listed.values().stream()
            .filter(object -> object.size() > 0)
            .map(object -> seriesOf(object.key()))
            .collect(Collectors.toSet());
    return new FolderMarkers(
        suspects.stream().filter(key -> !seriesOfFiles.contains(seriesOf(key))).toList());
  }

  /** The same for the names in one folder that differ only in their numbers. */
  private static String seriesOf(String key) {
    int name = key.lastIndexOf('/') + 1;
    return key.substring(0, name) + NUMBERING.matcher(key.substring(name)).replaceAll("");
  }

  /** Refuses a location whose files one of them may hide. */
  void requireNoneIn(Location place) {
    for (String key : keys) {
      int from = Math.min(key.length(), place.spelled().length());
      if (place.reaches().test(key + "/") && !HiddenNames.isHidden(key, from)) {
        throw new BadInputException(
            "'%s' is an empty object that looks like a folder's marker, and MinIO would hide the files in that folder; delete it with an S3 tool, or set MAYFLY_STORAGE_KIND if the store is not MinIO"
                .formatted(key));
      }
    }
  }
}
