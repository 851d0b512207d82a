package dev.mayfly.tables.outside;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;

/**
 * Moving a table rewrites the paths inside its files of position deletes, and leaves their old
 * sizes in its manifests. It does so to all that there are, so the oldest few show whether it has.
 */
final class MovedDeletes {
  private static final int CONCURRENT_LOOKS = 16;

  private MovedDeletes() {}

  /** By location, the sizes of those of some delete files that are not as their manifests say. */
  static Map<String, Long> trueSizes(Stream<DeleteFile> deletes, OutsideFiles store) {
    Map<String, DeleteFile> distinct = new HashMap<>();
    deletes
        .filter(file -> file.content() == FileContent.POSITION_DELETES)
        .filter(file -> file.format() == FileFormat.PARQUET)
        .forEach(file -> distinct.put(file.location(), file));
    List<DeleteFile> files =
        distinct.values().stream()
            .sorted(
                Comparator.comparing(DeleteFile::dataSequenceNumber)
                    .thenComparing(DeleteFile::location))
            .toList();
    int oldest = Math.min(CONCURRENT_LOOKS, files.size());
    Map<String, Long> sizes = differing(files.subList(0, oldest), store);
    if (!sizes.isEmpty()) {
      sizes.putAll(differing(files.subList(oldest, files.size()), store));
    }
    return sizes;
  }

  private static Map<String, Long> differing(List<DeleteFile> files, OutsideFiles store) {
    Map<String, Long> sizes = new HashMap<>();
    files.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_LOOKS, file -> Map.entry(file, store.sizeOf(file.location()))))
        .filter(found -> found.getValue() != found.getKey().fileSizeInBytes())
        .forEach(found -> sizes.put(found.getKey().location(), found.getValue()));
    return sizes;
  }
}
