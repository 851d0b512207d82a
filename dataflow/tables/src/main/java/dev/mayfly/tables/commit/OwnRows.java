package dev.mayfly.tables.commit;

import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.scan.FileChoice;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.util.PartitionSet;

/**
 * What the earlier statements of a file have left in a table.
 *
 * @param versions those that they gave the table, in order
 * @param folders where their jobs wrote. Another job's append can share a version with theirs
 * @param alone whether the file also empties the table, and so expects no other rows beside its own
 */
public record OwnRows(List<Long> versions, List<String> folders, boolean alone) {
  /**
   * Whether others have changed them in these files, or the history no longer shows that none has.
   */
  public boolean areDisturbedIn(FileChoice read) {
    if (read.isEmpty()) {
      return false;
    }
    // The file's own upkeep may have expired versions, which hides nothing while each was its own.
    Conflicts since =
        LongStream.iterate(
                versions.getFirst() - 1,
                version -> version < versions.getFirst() || versions.contains(version),
                version -> version + 1)
            .mapToObj(version -> Conflicts.afterVersion(version, read.table(), read.storage()))
            .flatMap(Optional::stream)
            .findFirst()
            .orElse(null);
    if (since == null) {
      return true;
    }
    List<DataFile> added =
        since.changes(versions::contains, read).stream()
            .flatMap(own -> own.added().stream())
            .toList();
    List<Change> others = since.changes(version -> !versions.contains(version), read);
    if (alone) {
      return !others.stream().allMatch(Change::isEmpty) || !added.stream().allMatch(this::isOwn);
    }
    PartitionSet partitions = PartitionSet.create(read.table().specsById());
    added.forEach(file -> partitions.add(file.specId(), file.partition()));
    return others.stream()
        .flatMap(change -> change.removed().stream())
        .anyMatch(file -> partitions.contains(file.specId(), file.partition()));
  }

  private boolean isOwn(DataFile file) {
    return folders.stream().anyMatch(MetadataFiles.keyOfFile(file)::startsWith);
  }
}
