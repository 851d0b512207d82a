package dev.mayfly.tables.commit;

import dev.mayfly.tables.scan.FileChoice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PartitionMap;
import org.jspecify.annotations.Nullable;

/** Files that leave a table, and those that come in their place. */
record Change(List<DataFile> removed, List<DataFile> added) {
  /** What a commit did to some files. */
  static Change between(@Nullable Snapshot parent, Snapshot commit, FileChoice files) {
    List<ManifestFile> before = files.manifestsOf(parent);
    List<ManifestFile> after = files.manifestsOf(commit);
    return new Change(inOnly(before, after, files), inOnly(after, before, files)).net();
  }

  private static List<DataFile> inOnly(
      List<ManifestFile> manifests, List<ManifestFile> others, FileChoice files) {
    Set<ManifestFile> shared = new HashSet<>(others);
    return files.in(
        manifests.stream().filter(each -> !shared.contains(each)).toList(), DataFile::copy);
  }

  /** All of them as one. */
  static Change sum(Collection<Change> changes) {
    return new Change(
            changes.stream().flatMap(each -> each.removed.stream()).toList(),
            changes.stream().flatMap(each -> each.added.stream()).toList())
        .net();
  }

  /** Without the files that come as often as they leave. */
  private Change net() {
    Map<String, DataFile> files = new LinkedHashMap<>();
    Map<String, Integer> gains = new HashMap<>();
    all().forEach(file -> files.put(file.location(), file));
    added.forEach(file -> gains.merge(file.location(), 1, Integer::sum));
    removed.forEach(file -> gains.merge(file.location(), -1, Integer::sum));
    return new Change(
        files.values().stream().filter(file -> gains.getOrDefault(file.location(), 0) < 0).toList(),
        files.values().stream()
            .filter(file -> gains.getOrDefault(file.location(), 0) > 0)
            .toList());
  }

  Stream<DataFile> all() {
    return Stream.concat(removed.stream(), added.stream());
  }

  boolean isEmpty() {
    return removed.isEmpty() && added.isEmpty();
  }

  /**
   * Divides a compaction into parts that each keep their rows: its partitions, if it kept those.
   */
  Collection<Change> byPartition(TableMetadata table) {
    if (all().map(DataFile::specId).distinct().count() > 1) {
      return List.of(this);
    }
    PartitionMap<Change> parts = PartitionMap.create(table.specsById());
    Function<DataFile, Change> partOf =
        file ->
            parts.computeIfAbsent(
                file.specId(),
                file.partition(),
                () -> new Change(new ArrayList<>(), new ArrayList<>()));
    removed.forEach(file -> partOf.apply(file).removed.add(file));
    added.forEach(file -> partOf.apply(file).added.add(file));
    return parts.values();
  }
}
