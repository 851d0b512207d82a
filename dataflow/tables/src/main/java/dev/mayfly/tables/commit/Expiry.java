package dev.mayfly.tables.commit;

import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.ReleaseLists;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.load.LoadRecord;
import dev.mayfly.tables.metadata.DeclaredUpkeep;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.FileChoice;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * Takes old snapshots from a table, and releases what only they reach. It goes by what the other
 * snapshots reach, and not by what was removed when, since a removed file can come back.
 */
final class Expiry {
  /** The table's writers wait while it reads one list for each snapshot. */
  private static final int CONCURRENT_READS = 128;

  private final TableMetadata table;
  private final MetadataFiles storage;

  private Expiry(TableMetadata table, MetadataFiles storage) {
    this.table = table;
    this.storage = storage;
  }

  static TableCommit.Result commit(ExpiryCommit commit, TaskContext context, TableCommit.Base base)
      throws IOException {
    CompactionCommit unhidden = commit.unhidden();
    MetadataFiles storage;
    TableMetadata head;
    Change files = Change.NONE;
    if (unhidden == null) {
      storage = MetadataFiles.writtenBy(context, commit.bucket());
      head = storage.readHead(Objects.requireNonNull(base.head()), commit.bucket());
    } else {
      NextHead next = new NextHead(unhidden.commit(), context, base);
      if (Conflicts.ofDefinition(unhidden.commit().planned(), next.table()).isEmpty()) {
        files = Compactor.apply(unhidden, next);
      }
      storage = next.storage();
      head = next.dated(next.earliestMs());
    }
    Optional<Duration> declared = DeclaredUpkeep.of(head.properties()).retention();
    if (commit.retention().declared() && !declared.equals(Optional.of(commit.retention().age()))) {
      return new TableCommit.Conflict(
          "while the statement ran, the retention of " + commit.table() + " was changed");
    }
    long hidden = TableFile.hiddenRowsIn(head.currentSnapshot());
    if (hidden > 0 && commit.retention().erases()) {
      return new TableCommit.Conflict(
          "while the statement ran, "
              + commit.table()
              + " was changed, and hides rows that would remain");
    } else if (hidden > 0) {
      context.report(
          new Finding.Notice(
              "The files of %s still hold %d rows that delete files hide. To erase them, expire with a retention_threshold of '0s' and no retain_last."
                  .formatted(commit.table(), hidden)));
    }
    return new TableCommit.NewHeads(
        List.of(ofHead(context, storage, head, files, base, commit.retention())), 0, List.of());
  }

  /** The head is the base's, after a change of its files. */
  private static TableCommit.NewHead ofHead(
      TaskContext context,
      MetadataFiles storage,
      TableMetadata head,
      Change files,
      TableCommit.Base base,
      Retention retention)
      throws IOException {

    Set<String> released = new HashSet<>(History.archivesOf(head));
    Expiry expiry = new Expiry(History.whole(head, storage), storage);
    // Ages go by the clock that dates commits, since this machine's may be wrong.
    Set<Long> staying = StayingSnapshots.of(retention, expiry.table, base.nowMs());
    TableMetadata next = expiry.expire(staying, released);
    released.removeIf(storage::hasWritten);
    ReleaseLists lists = new ReleaseLists(context);
    for (String location : released) {
      lists.add(MetadataFiles.keyOf(location));
    }
    for (String key : LoadRecord.keysOnlyIn(expiry.table.snapshots(), staying, storage)) {
      lists.add(key);
    }
    return Heads.store(context, storage, next, Heads.gains(files, next, storage, storage))
        .releasing(
            lists.finish(),
            new TableCommit.Survivors(
                expiry.intactFrom(staying, base.version()), expiry.keepsAllRows(staying)));
  }

  /**
   * A roll-back only goes to an ancestor, so no version after an ancestor had an older snapshot.
   * Only the versions that were rolled back had one that is no ancestor.
   */
  private long intactFrom(Set<Long> staying, long version) {
    Snapshot current = table.currentSnapshot();
    List<Snapshot> ancestors = new ArrayList<>();
    if (current != null) {
      SnapshotUtil.ancestorsOf(current.snapshotId(), table::snapshot).forEach(ancestors::add);
    }
    long lastExpired =
        ancestors.stream()
            .filter(each -> !staying.contains(each.snapshotId()))
            .mapToLong(Expiry::currentFrom)
            .max()
            .orElse(0);
    return ancestors.stream()
        .mapToLong(Expiry::currentFrom)
        .takeWhile(from -> from > lastExpired)
        .reduce(version, (_, earlier) -> earlier);
  }

  /** A compaction bears the version whose rows it has, which is the one before its own. */
  private static long currentFrom(Snapshot snapshot) {
    return Conflicts.versionOf(snapshot)
        + (snapshot.operation().equals(DataOperations.REPLACE) ? 1 : 0);
  }

  /**
   * An append and a compaction have all the rows of the snapshot that they follow, unless the
   * compaction leaves out hidden ones.
   */
  private boolean keepsAllRows(Set<Long> staying) {
    Set<Long> covered = parentsOf(DataOperations.APPEND, DataOperations.REPLACE);
    table.snapshots().stream()
        .filter(each -> each.summary().containsKey(SnapshotSummary.REMOVED_DELETE_FILES_PROP))
        .forEach(each -> covered.remove(each.parentId()));
    covered.addAll(staying);
    return table.snapshots().stream().map(Snapshot::snapshotId).allMatch(covered::contains);
  }

  private Set<Long> parentsOf(String... operations) {
    return table.snapshots().stream()
        .filter(each -> List.of(operations).contains(each.operation()))
        .map(Snapshot::parentId)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private TableMetadata expire(Set<Long> staying, Set<String> released) throws IOException {
    Predicate<Snapshot> stays = snapshot -> staying.contains(snapshot.snapshotId());
    List<Snapshot> kept = table.snapshots().stream().filter(stays).toList();
    List<Snapshot> expired = table.snapshots().stream().filter(stays.negate()).toList();

    Set<ManifestFile> needed =
        listed(kept).flatMap(each -> each.manifests().stream()).collect(Collectors.toSet());
    release(expired, needed, released);

    DeletedEntries traces = new DeletedEntries(table, storage, staying);
    Map<Long, String> lists = new HashMap<>();
    kept.forEach(snapshot -> lists.put(snapshot.snapshotId(), snapshot.manifestListLocation()));
    if (needed.stream().anyMatch(traces::tellsOfExpiredFiles)) {
      for (Iterator<Listed> each = listed(kept).iterator(); each.hasNext(); ) {
        Listed next = each.next();
        lists.put(
            next.snapshot().snapshotId(), traces.listWithout(next.snapshot(), next.manifests()));
      }
    }
    released.addAll(traces.replaced());
    return History.withoutUnusedSchemas(History.keeping(table, lists), storage);
  }

  private void release(List<Snapshot> expired, Set<ManifestFile> needed, Set<String> released) {
    // All files of a snapshot that an append follows are in that one too.
    Set<Long> appendedTo = parentsOf(DataOperations.APPEND);
    Set<ManifestFile> lastToHaveFiles = new HashSet<>();
    for (Iterator<Listed> each = listed(expired).iterator(); each.hasNext(); ) {
      Listed next = each.next();
      List<ManifestFile> own =
          next.manifests().stream().filter(manifest -> !needed.contains(manifest)).toList();
      released.add(next.snapshot().manifestListLocation());
      own.forEach(manifest -> released.add(manifest.path()));
      if (!appendedTo.contains(next.snapshot().snapshotId())) {
        lastToHaveFiles.addAll(own);
      }
    }
    released.addAll(filesOnlyIn(List.copyOf(lastToHaveFiles), List.copyOf(needed)));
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
    var _ = all.dataIn(manifests, file -> files.add(file.location()));
    var _ = all.deletesIn(manifests, file -> files.add(file.location()));
    List<ManifestFile> sparing = files.isEmpty() ? List.of() : others;
    var _ = all.dataIn(sparing, file -> files.remove(file.location()));
    var _ = all.deletesIn(sparing, file -> files.remove(file.location()));

    return files;
  }
}
