package dev.mayfly.tables.commit;

import dev.mayfly.api.task.ReleaseLists;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.scan.FileChoice;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Takes old snapshots from a table, and releases what only they reach. It goes by what the other
 * snapshots reach, and not by what was removed when, since a removed file can come back.
 */
final class Expiry {
  private static final int CONCURRENT_READS = 32;

  private final TableMetadata table;
  private final MetadataFiles storage;

  private Expiry(TableMetadata table, MetadataFiles storage) {
    this.table = table;
    this.storage = storage;
  }

  static TableCommit.NewHead ofHead(
      TaskContext context, String bucket, StoredObject stored, Retention retention)
      throws IOException {
    MetadataFiles storage = MetadataFiles.writtenBy(context, bucket);
    TableMetadata head = storage.readHead(stored, bucket);
    Set<String> released = new HashSet<>(History.archivesOf(head));
    TableMetadata next =
        new Expiry(History.whole(head, storage), storage).expire(retention, released);
    ReleaseLists lists = new ReleaseLists(context);
    for (String location : released) {
      lists.add(MetadataFiles.keyOf(location));
    }
    return Heads.store(context, storage, next, Heads.newMetadata(next, storage))
        .releasing(lists.finish());
  }

  private TableMetadata expire(Retention retention, Set<String> released) throws IOException {
    Set<Long> staying = staying(retention);
    Predicate<Snapshot> stays = snapshot -> staying.contains(snapshot.snapshotId());
    List<Snapshot> kept = table.snapshots().stream().filter(stays).toList();
    List<Snapshot> expired = table.snapshots().stream().filter(stays.negate()).toList();

    DeletedEntries traces = new DeletedEntries(table, storage, staying);
    Set<ManifestFile> needed = new HashSet<>();
    Map<Long, String> lists = new HashMap<>();
    for (Iterator<Listed> each = listed(kept).iterator(); each.hasNext(); ) {
      Listed next = each.next();
      needed.addAll(next.manifests());
      lists.put(
          next.snapshot().snapshotId(), traces.listWithout(next.snapshot(), next.manifests()));
    }
    List<ManifestFile> unneeded =
        listed(expired)
            .flatMap(each -> each.manifests().stream())
            .filter(manifest -> !needed.contains(manifest))
            .distinct()
            .toList();

    released.addAll(filesOnlyIn(unneeded, List.copyOf(needed)));
    released.addAll(traces.replaced());
    unneeded.forEach(manifest -> released.add(manifest.path()));
    expired.forEach(snapshot -> released.add(snapshot.manifestListLocation()));
    return History.keeping(table, lists);
  }

  private Set<Long> staying(Retention retention) {
    Set<Long> staying = new HashSet<>();
    if (table.currentSnapshot() != null) {
      SnapshotUtil.ancestorIds(table.currentSnapshot(), table::snapshot).stream()
          .limit(retention.last())
          .forEach(staying::add);
    }
    long now = System.currentTimeMillis();
    for (Snapshot snapshot : table.snapshots()) {
      // Another worker's clock may be ahead, and an age of zero must still keep nothing.
      Duration age = Duration.ofMillis(Math.max(0, now - snapshot.timestampMillis()));
      if (age.compareTo(retention.age()) < 0) {
        staying.add(snapshot.snapshotId());
      }
    }
    return staying;
  }

  private record Listed(Snapshot snapshot, List<ManifestFile> manifests) {}

  /** It asks copies, since a snapshot holds on to its list, and there may be very many. */
  private Stream<Listed> listed(List<Snapshot> snapshots) {
    return snapshots.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_READS,
                each ->
                    new Listed(
                        each,
                        SnapshotParser.fromJson(SnapshotParser.toJson(each))
                            .allManifests(storage))));
  }

  private Set<String> filesOnlyIn(List<ManifestFile> manifests, List<ManifestFile> others) {
    FileChoice all = new FileChoice(table, storage, Expressions.alwaysTrue());
    Set<String> files = ConcurrentHashMap.newKeySet();
    var _ = all.in(manifests, file -> files.add(file.location()));
    var _ = all.in(files.isEmpty() ? List.of() : others, file -> files.remove(file.location()));
    return files;
  }
}
