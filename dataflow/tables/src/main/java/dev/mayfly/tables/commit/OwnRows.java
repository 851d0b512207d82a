package dev.mayfly.tables.commit;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.tables.metadata.FileEntries;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Filters;
import dev.mayfly.tables.scan.Wanted;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.PartitionSet;

/**
 * What the earlier statements of a file have left in a table.
 *
 * @param versions those that they gave the table, in order
 * @param folders where their jobs wrote. Another job's append can share a version with theirs
 * @param claims the rows that the file replaces whatever they are, and so expects to have to itself
 */
public record OwnRows(List<Long> versions, List<String> folders, List<Claim> claims) {
  /** A part of a table that a statement replaces. */
  public sealed interface Claim {}

  /** All of it. */
  public record Whole() implements Claim {}

  /** The partitions that the file has written. */
  public record Partitions() implements Claim {}

  /** Rows that the file has deleted, before or after it put its own there. */
  public record Refilled(Wanted rows) implements Claim {}

  /**
   * Rows that the file deletes afterwards. That claims the table if its own rows are among them.
   */
  public record Cleared(Wanted rows) implements Claim {}

  /** What others have done, as far as the table's metadata shows it. */
  public sealed interface Disturbance {}

  /** A reader would get other rows, or the history no longer shows that it would not. */
  public record Certain() implements Disturbance {}

  /** They have changed data files that may hold some of these rows. */
  public record MayTouch(Wanted rows, Exchange others) implements Disturbance {}

  /** They have removed data files that may hold rows of the file's own. */
  public record MayRemove(Exchange own, Exchange others) implements Disturbance {}

  /** The data files that some commits removed and added between them. */
  public record Exchange(List<InputFile> removed, List<InputFile> added) {
    private Exchange(Change change) {
      this(
          change.removed().stream().map(FileEntries::inputOf).toList(),
          change.added().stream().map(FileEntries::inputOf).toList());
    }
  }

  /** What may keep a reader of these data files from getting the rows. */
  public List<Disturbance> disturbancesIn(FileChoice read) {
    if (read.isEmpty()) {
      return List.of();
    }
    Conflicts since = history(read).orElse(null);
    if (since == null) {
      return List.of(new Certain());
    }
    List<Change> own = since.changes(versions::contains, read);
    List<Change> others = since.changes(this::isAnothers, read);
    boolean isShared = !others.stream().allMatch(Change::isEmpty) || hasAnothersAppend(own);
    List<Disturbance> found = new ArrayList<>();
    for (Claim claim : claims) {
      boolean isBroken =
          switch (claim) {
            case Whole _ -> isShared;
            case Partitions _ -> isShared && sharesAPartition(since, read);
            case Cleared(Wanted rows) -> isShared && hasOwnIn(since, narrowed(read, rows));
            case Refilled(Wanted rows) -> {
              FileChoice refilled = narrowed(read, rows);
              Change theirs = Change.sum(since.changes(this::isAnothers, refilled));
              if (!theirs.isEmpty()) {
                found.add(new MayTouch(rows, new Exchange(theirs)));
              }
              yield hasAnothersAppend(since.changes(versions::contains, refilled));
            }
          };
      if (isBroken) {
        return List.of(new Certain());
      }
    }
    FileChoice written = within(read, own.stream().flatMap(change -> change.added().stream()));
    Change theirs = Change.sum(since.changes(this::isAnothers, written));
    if (!theirs.removed().isEmpty()) {
      found.add(
          new MayRemove(
              new Exchange(Change.sum(since.changes(versions::contains, all(read)))),
              new Exchange(theirs)));
    }
    return found;
  }

  /**
   * The file's own upkeep may have expired versions, which hides nothing while each was its own.
   */
  private Optional<Conflicts> history(FileChoice read) {
    return LongStream.iterate(
            versions.getFirst() - 1,
            version -> version < versions.getFirst() || versions.contains(version),
            version -> version + 1)
        .mapToObj(version -> Conflicts.afterVersion(version, read.table(), read.storage()))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private boolean sharesAPartition(Conflicts since, FileChoice read) {

    List<DataFile> own =
        since.changes(versions::contains, all(read)).stream().flatMap(Change::all).toList();
    // An overwrite of nothing with nothing does not show which partition it named.
    if (own.isEmpty()
        || own.stream().anyMatch(file -> file.specId() != read.table().defaultSpecId())) {
      return true;
    }
    FileChoice partitions = within(read, own.stream());
    return !since.changes(this::isAnothers, partitions).stream().allMatch(Change::isEmpty)
        || hasAnothersAppend(since.changes(versions::contains, partitions));
  }

  private boolean hasOwnIn(Conflicts since, FileChoice files) {
    return since.changes(versions::contains, files).stream()
        .anyMatch(change -> !change.added().isEmpty());
  }

  private static FileChoice all(FileChoice some) {
    return new FileChoice(some.table(), some.storage(), Expressions.alwaysTrue());
  }

  private static FileChoice narrowed(FileChoice files, Wanted rows) {
    return narrowed(files, Filters.anyOf(List.of(rows), files.table()));
  }

  private static FileChoice narrowed(FileChoice files, Expression filter) {
    return new FileChoice(files.table(), files.storage(), Expressions.and(files.filter(), filter));
  }

  private static FileChoice within(FileChoice files, Stream<DataFile> partitionsOf) {
    PartitionSet partitions = PartitionSet.create(files.table().specsById());
    partitionsOf.forEach(file -> partitions.add(file.specId(), file.partition()));
    return new FileChoice(files.table(), files.storage(), files.filter(), partitions);
  }

  private boolean isAnothers(long version) {
    return !versions.contains(version);
  }

  private boolean hasAnothersAppend(List<Change> own) {
    return !own.stream().flatMap(change -> change.added().stream()).allMatch(this::isOwn);
  }

  private boolean isOwn(DataFile file) {
    return folders.stream().anyMatch(MetadataFiles.keyOfFile(file)::startsWith);
  }
}
