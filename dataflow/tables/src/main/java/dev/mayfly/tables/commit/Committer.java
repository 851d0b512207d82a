package dev.mayfly.tables.commit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.FileEntries;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Filters;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.Tally;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** One run of a {@link Commit} on one base. */
final class Committer {
  private final Commit commit;
  private final TaskContext context;
  private final long version;
  private final MetadataFiles storage;
  private final TableMetadata base;
  private final List<DataFile> added = new ArrayList<>();
  private final List<Tally> tallies = new ArrayList<>();

  Committer(Commit commit, TaskContext context, TableCommit.Base current) {
    this.commit = commit;
    this.context = context;
    if (commit.created() != null && current.version() != 0) {
      throw new BadInputException(
          "A change of " + commit.table() + " must be committed before rows are written to it.");
    }
    version = current.version() + 1;
    storage = MetadataFiles.writtenBy(context, commit.bucket());
    base =
        commit.created() != null
            ? TableMetadataParser.fromJson(commit.created())
            : storage.readHead(Objects.requireNonNull(current.head()), commit.bucket());
  }

  TableCommit.Result run() throws IOException {
    Optional<String> conflict = Conflicts.ofDefinition(commit.planned(), base);
    Removals removals = new Removals(commit.table(), base, storage, commit.removal());
    FileChoice read =
        new FileChoice(
            base, storage, Filters.anyOf(conflict.isEmpty() ? commit.reads() : List.of(), base));
    if (conflict.isEmpty()) {
      readInput();
      conflict = Conflicts.ofRows(commit.planned(), base, List.of(read, removals.reach(added)));
    }
    if (conflict.isPresent()) {
      return new TableCommit.Conflict(
          "while the statement ran, " + commit.table() + " " + conflict.get());
    }
    List<DataFile> unread = removals.files(added);
    TableMetadata next = apply(Stream.concat(unread.stream(), rewritten(read).stream()).toList());
    List<ManifestFile> manifests =
        next.currentSnapshot().allManifests(storage).stream()
            .filter(each -> storage.hasWritten(each.path()))
            .toList();
    refuseStrayRows(next, manifests);
    return new TableCommit.NewHeads(List.of(store(next, manifests)), count(unread));
  }

  private void readInput() throws IOException {
    for (Segment segment : context.input(0)) {
      StoredObject object = segment.object();
      if (object.key().endsWith("." + Tally.EXTENSION)) {
        tallies.addAll(Tally.readAll(context, object));
      } else {
        added.add(
            FileEntries.entryOf(
                object, WrittenFile.decode(context.note(segment)), base.spec(), commit.bucket()));
      }
    }
  }

  /** The files that the tallies name. */
  private List<DataFile> rewritten(FileChoice read) {
    Set<String> keys =
        tallies.stream()
            .map(Tally::path)
            .filter(path -> !path.isEmpty())
            .collect(Collectors.toSet());
    if (keys.isEmpty()) {
      return List.of();
    }
    List<DataFile> found =
        read.in(base.currentSnapshot(), DataFile::copyWithoutStats).stream()
            .filter(file -> keys.contains(MetadataFiles.keyOf(file.location())))
            .toList();
    if (found.size() != keys.size()) {
      throw new BadInputException(
          "The statement changes rows in files that are not those of " + commit.table() + ".");
    }
    return found;
  }

  private TableMetadata apply(List<DataFile> removed) {
    Draft draft = new Draft(base, storage);
    SnapshotUpdate<?> update;
    if (removed.isEmpty()) {
      AppendFiles append = draft.table().newAppend();
      added.forEach(append::appendFile);
      update = append;
    } else {
      OverwriteFiles overwrite = draft.table().newOverwrite();
      added.forEach(overwrite::addFile);
      removed.forEach(overwrite::deleteFile);
      update = overwrite;
    }
    update.set(Commit.VERSION, Long.toString(version));
    update.commit();
    return draft.current();
  }

  private void refuseStrayRows(TableMetadata next, List<ManifestFile> manifests) {
    if (commit.removal() instanceof Commit.Replaced(Wanted rows)) {
      Set<String> outside =
          new HashSet<>(
              new FileChoice(next, storage, Filters.allBut(rows, next))
                  .in(manifests, DataFile::location));
      if (added.stream().anyMatch(file -> outside.contains(file.location()))) {
        throw new BadInputException(
            "INSERT OVERWRITE has rows for other partitions of %s than it names."
                .formatted(commit.table()));
      }
    }
  }

  /** What the table gains is taken from its new metadata, and not from what the library wrote. */
  private TableCommit.NewHead store(TableMetadata next, List<ManifestFile> manifests)
      throws IOException {
    List<String> locations = new ArrayList<>();
    added.forEach(file -> locations.add(file.location()));
    manifests.forEach(manifest -> locations.add(manifest.path()));
    locations.add(next.currentSnapshot().manifestListLocation());
    ObjectWriter head = context.createSegment("metadata.json");
    head.write(Draft.json(next));
    return new TableCommit.NewHead(
        head.finish(0), locations.stream().map(MetadataFiles::keyOf).toList());
  }

  /** The rows that were inserted, or else those that were changed. */
  private long count(List<DataFile> unread) {
    long changed = tallies.stream().mapToLong(Tally::rows).sum();
    if (commit.removal() instanceof Commit.Deleted) {
      return changed + unread.stream().mapToLong(DataFile::recordCount).sum();
    }
    return tallies.isEmpty() ? added.stream().mapToLong(DataFile::recordCount).sum() : changed;
  }
}
