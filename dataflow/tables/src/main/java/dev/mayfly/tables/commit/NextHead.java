package dev.mayfly.tables.commit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.Definitions;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.load.LoadRecord;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.FileEntries;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.metadata.Stamps;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.rest.SnapshotRequest;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Filters;
import dev.mayfly.tables.scan.SharedStorage;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.Tally;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.EnvironmentContext;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** One table in one run of a commit stage, on its way from its base to its next head. */
final class NextHead {
  private static final int CONCURRENT_READS = 16;

  private final Commit commit;
  private final TaskContext context;
  private final long baseVersion;
  private final MetadataFiles storage;

  /** The same, but for a table of another catalog. */
  private final FileIO allFiles;

  private TableMetadata start;
  private Draft draft;
  private final long earliestMs;

  /** The location of a new record of loaded files, and the keys of the objects that it adds. */
  private @Nullable String record;

  private List<String> recorded = List.of();

  /** What a stage of writers has made. */
  record Written(List<DataFile> files, List<Tally> tallies) {}

  NextHead(Commit commit, TaskContext context, TableCommit.Base base) {
    if (commit.created() != null && base.version() != 0) {
      throw new BadInputException(
          "A change of " + commit.table() + " must be committed before rows are written to it.");
    }
    this.commit = commit;
    this.context = context;

    storage = MetadataFiles.writtenBy(context, commit.bucket());
    start =
        commit.created() != null
            ? TableMetadataParser.fromJson(commit.created())
            : storage.readHead(Objects.requireNonNull(base.head()), commit.bucket());
    if (commit.prefixes().isEmpty()) {
      allFiles = storage;
      baseVersion = base.version();
    } else {
      storage.writeFor(start);
      var shared = new SharedFiles(storage, context, commit);
      shared.requireWhole(start);
      allFiles = shared;
      baseVersion = start.currentSnapshot().sequenceNumber();
    }
    draft = new Draft(Stamps.without(start), allFiles);
    earliestMs = Stamps.earliestAfter(start, base.nowMs());
  }

  /** The earliest time that the commit may have. */
  long earliestMs() {
    return earliestMs;
  }

  /** The table as its base has it. */
  TableMetadata start() {
    return start;
  }

  /** The table as it is so far. */
  TableMetadata table() {
    return draft.current();
  }

  MetadataFiles storage() {
    return storage;
  }

  FileIO allFiles() {
    return allFiles;
  }

  /** Whether other engines write the table too. */
  boolean isShared() {
    return allFiles instanceof SharedStorage;
  }

  /** In another catalog, the sequence number of its current snapshot stands for this. */
  long baseVersion() {
    return baseVersion;
  }

  FileChoice holding(List<Wanted> rows) {
    return new FileChoice(table(), allFiles, Filters.anyOf(rows, table(), allFiles));
  }

  Removals removals(Commit.Removal removal) {
    return new Removals(commit.table(), table(), allFiles, removal);
  }

  /** Those files that have one of these keys, among the ones that may hold some rows. */
  List<TableFile> find(Set<String> keys, List<Wanted> rows) {
    return holding(keys.isEmpty() ? List.of() : rows)
        .in(
            table().currentSnapshot(),
            file ->
                Optional.of(file)
                    .filter(_ -> keys.contains(file.key()))
                    .map(TableFile::withoutStats))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Call only if the table's definition is still as planned. */
  Written read(int input) throws IOException {
    return read(input, Rewritten.NOTHING);
  }

  /** The same, with what the statement's other stages have made. */
  Written read(int input, Rewritten more) throws IOException {
    List<Segment> segments = new ArrayList<>(context.input(input));
    more.inputs().forEach(other -> segments.addAll(context.input(other)));
    Set<String> absorbed = Set.copyOf(more.absorbed());
    return new Written(
        segments.stream()
            .filter(
                each ->
                    WrittenFile.isData(each.object()) && !absorbed.contains(each.object().key()))
            .map(each -> entryOf(each.object(), context.note(each)))
            .toList(),
        Tally.readAll(context, segments));
  }

  /** A file with another delete file, which hides so many rows. */
  TableFile hiding(TableFile file, InputFile deletes, long rows) {
    DataFile data = file.data();
    return new TableFile(
        file.key(),
        data,
        FileEntries.entryOf(deletes, rows, data, table().spec(data.specId()), storage.style()));
  }

  DataFile entryOf(StoredObject object, ByteBuffer note) {
    return FileEntries.entryOf(object, note, table().spec(), storage.style());
  }

  /** Changes the definition, or goes back to an earlier snapshot. */
  void alter(TableChange change) {
    if (change instanceof TableChange.RollBack(long snapshot)
        && table().snapshot(snapshot) == null) {
      start = History.whole(start, storage);
      draft = new Draft(Stamps.without(start), storage);
    }
    draft.commit(table(), Definitions.alter(commit.table(), table(), change, storage));
  }

  /** Gives the snapshots that follow another record of loaded files. */
  void record(String location, List<String> newKeys) {
    record = location;
    recorded = newKeys;
  }

  /** Adds a snapshot with other rows, and with more entries in its summary. */
  void change(Change files, Map<String, String> summary) {
    long stated = baseVersion + 1 - KeptCommits.lagIn(summary);
    SnapshotUpdate<?> update;
    if (files.all().anyMatch(file -> file.deletes() != null)) {
      update = deltaOf(files);
    } else if (files.removed().isEmpty()) {
      AppendFiles append = draft.table().newAppend();
      files.added().forEach(file -> append.appendFile(file.data()));
      update = append;
    } else {
      OverwriteFiles overwrite = draft.table().newOverwrite();
      files.added().forEach(file -> overwrite.addFile(file.data()));
      files.removed().forEach(file -> overwrite.deleteFile(file.data()));
      update = overwrite;
    }
    summary.forEach(update::set);
    apply(update, stated);
  }

  private RowDelta deltaOf(Change files) {
    RowDelta delta = draft.table().newRowDelta();
    if (table().currentSnapshot() != null) {
      delta.validateFromSnapshot(table().currentSnapshot().snapshotId());
    }
    files.addedData().forEach(delta::addRows);
    files.addedDeletes().forEach(delta::addDeletes);
    files.undone().addedData().forEach(delta::removeRows);
    files.undone().addedDeletes().forEach(delta::removeDeletes);
    return delta;
  }

  /** Adds a snapshot with the base's rows in other files. */
  void replace(Change files, Map<String, String> summary) {
    if (TableFile.rowsOf(files.removed()) != TableFile.rowsOf(files.added())) {
      throw new IllegalStateException("a compaction would change the rows of " + commit.table());
    }
    // The library's own rewrite can't bring hidden rows back, as the undoing of a compaction may.
    RowDelta delta = deltaOf(files);
    summary.forEach(delta::set);
    apply(delta, baseVersion);
    draft.commit(table(), History.withOperation(table(), DataOperations.REPLACE));
  }

  /** The library merges small manifests once it has enough, and reads them one after the other. */
  private void readAheadOfMerging() {
    Snapshot current = table().currentSnapshot();
    List<ManifestFile> manifests = current == null ? List.of() : current.dataManifests(allFiles);
    List<ManifestFile> newest = new ArrayList<>();
    long room = TableProperties.MANIFEST_TARGET_SIZE_BYTES_DEFAULT;
    for (ManifestFile manifest : manifests) {
      room -= manifest.length();
      if (room >= 0) {
        newest.add(manifest);
      }
    }
    if (newest.size() + 1 >= TableProperties.MANIFEST_MIN_MERGE_COUNT_DEFAULT) {
      MetadataFiles.readAhead(newest, allFiles);
    }
  }

  private void apply(SnapshotUpdate<?> update, long version) {
    readAheadOfMerging();
    if (isShared()) {
      update.set(EnvironmentContext.ENGINE_NAME, "mayfly");
    } else {
      update.set(Commit.VERSION, Long.toString(version));
      String loads = record == null ? LoadRecord.locationIn(table().currentSnapshot()) : record;
      if (loads != null) {
        update.set(LoadRecord.SUMMARY, loads);
      }
    }
    commit(update);
  }

  /** Has the library apply an update to its draft. */
  static void commit(SnapshotUpdate<?> update) {
    // The library waits for a pool in naps of 10 ms, so only an update that reads manifests has
    // one.
    // Its own has a thread for each core, and these only wait for storage.
    try (ExecutorService inTurn = new SameThread();
        ExecutorService readers =
            Executors.newFixedThreadPool(CONCURRENT_READS, Thread.ofVirtual().factory())) {
      update.scanManifestsWith(update instanceof AppendFiles ? inTurn : readers);
      update.writeManifestsWith(inTurn, 1);
      update.commit();
    }
  }

  /** Runs each task as it is submitted, and so never starts a thread. */
  private static final class SameThread extends ThreadPoolExecutor {
    SameThread() {
      super(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>());
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }

  /** Stores the head, given the change of its files and the commit's time. */
  TableCommit.NewHead store(Change files, long timeMs) throws IOException {
    Stream<String> ofRecord =
        recorded.stream().map(key -> MetadataFiles.location(commit.bucket(), key));
    return Heads.store(
        context,
        storage,
        dated(timeMs),
        Stream.concat(Heads.gains(files, table(), storage, allFiles).stream(), ofRecord).toList());
  }

  /**
   * What asks another catalog for the one snapshot that has been added, with this change of files.
   */
  TableCommit.Request request(Change files, TableCommit.Mark mark, long timeMs, long rows) {
    return new TableCommit.Request(
        ByteBuffer.wrap(SnapshotRequest.of(start, dated(timeMs).currentSnapshot(), mark).bytes()),
        Heads.gains(files, table(), storage, allFiles).stream()
            .map(((SharedStorage) allFiles)::keyOf)
            .toList(),
        rows);
  }

  /** The head as it is so far, with the time of the commit. */
  TableMetadata dated(long timeMs) {
    return Stamps.restored(table(), start, timeMs);
  }

  /** The head, if it is not to be stored. */
  String json(long timeMs) {
    return TableMetadataParser.toJson(dated(timeMs));
  }

  TableCommit.Conflict conflict(String what) {
    return new TableCommit.Conflict("while the statement ran, " + commit.table() + " " + what);
  }

  static long rowsOf(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::recordCount).sum();
  }
}
