package dev.mayfly.tables.commit;

import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.SharedStorage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PartitionMap;
import org.jspecify.annotations.Nullable;

/**
 * Files that leave a table, and those that come in their place. A data file that gets another
 * delete file does both.
 */
record Change(List<TableFile> removed, List<TableFile> added) {
  static final Change NONE = new Change(List.of(), List.of());

  /** One that only adds these. */
  static Change adding(List<DataFile> files) {
    return new Change(List.of(), files.stream().map(TableFile::of).toList());
  }

  /**
   * Whether a commit did anything to some files. Another engine's delete file need not say which
   * files it is for, so it counts for all of its partition.
   */
  static boolean touches(@Nullable Snapshot parent, Snapshot commit, FileChoice files) {
    if (!(files.storage() instanceof SharedStorage)) {
      return !between(parent, commit, files).isEmpty();
    }
    return !locationsIn(onlyIn(parent, commit, files), files)
        .equals(locationsIn(onlyIn(commit, parent, files), files));
  }

  private static List<String> locationsIn(List<ManifestFile> manifests, FileChoice files) {
    return Stream.concat(
            files.dataIn(manifests, DataFile::location).stream(),
            files.deletesIn(manifests, DeleteFile::location).stream())
        .sorted()
        .toList();
  }

  private static List<ManifestFile> onlyIn(
      @Nullable Snapshot one, @Nullable Snapshot other, FileChoice files) {
    return without(files.manifestsOf(one), files.manifestsOf(other), each -> each);
  }

  /** What a commit did to some files of one of Mayfly's own tables. */
  static Change between(@Nullable Snapshot parent, Snapshot commit, FileChoice files) {
    List<ManifestFile> before = onlyIn(parent, commit, files);
    List<ManifestFile> after = onlyIn(commit, parent, files);
    List<DataFile> earlier = files.dataIn(before, DataFile::copy);
    List<DataFile> later = files.dataIn(after, DataFile::copy);
    List<DeleteFile> hid = files.deletesIn(before, DeleteFile::copy);
    List<DeleteFile> hide = files.deletesIn(after, DeleteFile::copy);
    Map<String, DeleteFile> dropped = byDataFile(without(hid, hide, DeleteFile::location));
    Map<String, DeleteFile> gained = byDataFile(without(hide, hid, DeleteFile::location));
    List<DataFile> left = without(earlier, later, DataFile::location);
    List<DataFile> came = without(later, earlier, DataFile::location);

    Set<String> amended = new HashSet<>(dropped.keySet());
    amended.addAll(gained.keySet());
    Stream.concat(left.stream(), came.stream()).forEach(file -> amended.remove(file.location()));
    List<DataFile> stayed =
        files
            .dataIn(
                amended.isEmpty() ? List.of() : files.manifestsOf(commit),
                file ->
                    Optional.of(file)
                        .filter(_ -> amended.contains(file.location()))
                        .map(DataFile::copy))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    return new Change(paired(left, stayed, dropped), paired(came, stayed, gained));
  }

  private static Map<String, DeleteFile> byDataFile(List<DeleteFile> deletes) {
    return deletes.stream().collect(Collectors.toMap(DeleteFile::referencedDataFile, file -> file));
  }

  private static List<TableFile> paired(
      List<DataFile> some, List<DataFile> more, Map<String, DeleteFile> deletes) {
    return Stream.concat(some.stream(), more.stream())
        .map(file -> new TableFile(file, deletes.get(file.location())))
        .toList();
  }

  private static <T> List<T> without(List<T> all, List<T> others, Function<T, ?> identity) {
    Set<?> shared = others.stream().map(identity).collect(Collectors.toSet());
    return all.stream().filter(each -> !shared.contains(identity.apply(each))).toList();
  }

  /** All of them as one, without the files that come as often as they leave. */
  static Change sum(Collection<Change> changes) {
    Map<String, TableFile> files = new LinkedHashMap<>();
    Map<String, Integer> gains = new HashMap<>();
    for (Change change : changes) {
      change.all().forEach(file -> files.put(file.identity(), file));
      change.added.forEach(file -> gains.merge(file.identity(), 1, Integer::sum));
      change.removed.forEach(file -> gains.merge(file.identity(), -1, Integer::sum));
    }
    return new Change(
        files.values().stream().filter(file -> gains.getOrDefault(file.identity(), 0) < 0).toList(),
        files.values().stream()
            .filter(file -> gains.getOrDefault(file.identity(), 0) > 0)
            .toList());
  }

  Stream<TableFile> all() {
    return Stream.concat(removed.stream(), added.stream());
  }

  boolean isEmpty() {
    return removed.isEmpty() && added.isEmpty();
  }

  Change undone() {
    return new Change(/* removed= */ added, /* added= */ removed);
  }

  /** The data files that come, and were not there before. */
  List<DataFile> addedData() {
    return without(added, removed, TableFile::key).stream().map(TableFile::data).toList();
  }

  List<DeleteFile> addedDeletes() {
    return added.stream().flatMap(file -> Stream.ofNullable(file.deletes())).toList();
  }

  /**
   * Divides a compaction into parts that each keep their rows: its partitions, if it kept those.
   */
  Collection<Change> byPartition(TableMetadata table) {
    if (all().map(file -> file.data().specId()).distinct().count() > 1) {
      return List.of(this);
    }
    PartitionMap<Change> parts = PartitionMap.create(table.specsById());
    Function<DataFile, Change> partOf =
        file ->
            parts.computeIfAbsent(
                file.specId(),
                file.partition(),
                () -> new Change(new ArrayList<>(), new ArrayList<>()));
    removed.forEach(file -> partOf.apply(file.data()).removed.add(file));
    added.forEach(file -> partOf.apply(file.data()).added.add(file));
    return parts.values();
  }
}
