package dev.mayfly.tables.commit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Filters;
import dev.mayfly.tables.scan.Wanted;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.PartitionSet;

/** Finds the files of a table's current snapshot that a {@link Commit.Removal} stands for. */
public record Removals(String name, TableMetadata table, FileIO storage, Commit.Removal removal) {
  /** The files that it may touch, given those that the statement adds. */
  FileChoice reach(List<DataFile> added) {
    return switch (removal) {
      case Commit.Nothing _, Commit.Loaded _, Commit.Found _, Commit.Altered _ ->
          choice(Expressions.alwaysFalse());
      case Commit.Replaced(Wanted rows) -> choice(Filters.anyOf(List.of(rows), table, storage));
      case Commit.Deleted(Wanted rows) -> choice(Filters.anyOf(List.of(rows), table, storage));
      case Commit.WrittenPartitions _ -> {
        PartitionSet partitions = PartitionSet.create(table.specsById());
        added.forEach(file -> partitions.add(file.specId(), file.partition()));
        yield new FileChoice(table, storage, Expressions.alwaysTrue(), partitions);
      }
    };
  }

  /**
   * The files that go.
   *
   * @throws BadInputException if rows that are to be replaced may share a file with others
   */
  public List<TableFile> files(List<DataFile> added) {
    if (removal instanceof Commit.Replaced(Wanted rows)) {
      new NamedPartitions(rows, table).requireWhole(name);
    }
    Snapshot current = table.currentSnapshot();
    FileChoice reach = reach(added);
    if ((removal instanceof Commit.WrittenPartitions || removal instanceof Commit.Replaced)
        && reach.manifestsOf(current).stream().anyMatch(this::hasUnclearFiles)) {
      throw new BadInputException(
          "%s has files from before its partitioning was changed, so INSERT OVERWRITE can't tell which to replace. Use DELETE and INSERT."
              .formatted(name));
    }
    List<TableFile> reached = reach.in(current, TableFile::withoutStats);
    if (removal instanceof Commit.Replaced(Wanted rows)) {
      var named = new NamedPartitions(rows, table);
      return reached.stream().filter(file -> named.hold(file.data())).toList();
    }
    Set<String> staying =
        removal instanceof Commit.Deleted(Wanted rows) ? mixed(reach, rows) : Set.of();
    return reached.stream().filter(file -> !staying.contains(file.key())).toList();
  }

  /** The files within reach that may hold other rows too. */
  private Set<String> mixed(FileChoice reach, Wanted rows) {
    Expression both = Expressions.and(reach.filter(), Filters.allBut(rows, table));
    return new HashSet<>(choice(both).in(table.currentSnapshot(), TableFile::key));
  }

  private boolean hasUnclearFiles(ManifestFile manifest) {
    boolean isClear =
        removal instanceof Commit.Replaced(Wanted rows)
            ? new NamedPartitions(rows, table).decides(manifest.partitionSpecId())
            : manifest.partitionSpecId() == table.defaultSpecId();
    // No delete file that is there now applies to the new rows.
    return !isClear
        && manifest.content() == ManifestContent.DATA
        && (manifest.hasAddedFiles() || manifest.hasExistingFiles());
  }

  private FileChoice choice(Expression filter) {
    return new FileChoice(table, storage, filter);
  }
}
