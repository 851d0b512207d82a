package dev.mayfly.tables.metadata;

import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * A data file as one snapshot has it. In Mayfly's tables it has at most one delete file, which
 * names no other, and which leaves the table with it. So a change of its hidden rows can be judged
 * as the replacement of one such pair by another.
 *
 * @param key what scans call the data file
 */
public record TableFile(String key, DataFile data, @Nullable DeleteFile deletes) {
  /** One in the cluster's bucket. */
  public TableFile(DataFile data, @Nullable DeleteFile deletes) {
    this(MetadataFiles.keyOf(data.location()), data, deletes);
  }

  /** One that hides no row. */
  public static TableFile of(DataFile data) {
    return new TableFile(data, null);
  }

  /** One with all the delete files that apply to it. */
  public static TableFile of(DataFile data, List<DeleteFile> deletes) {
    if (deletes.size() > 1
        || !deletes.stream().allMatch(each -> data.location().equals(each.referencedDataFile()))) {
      throw new BadInputException(
          "The table has delete files that this version of Mayfly can't read.");
    }
    return new TableFile(data, deletes.isEmpty() ? null : deletes.getFirst());
  }

  /** Equal for two of these only if they have the same rows in the same file. */
  public String identity() {
    return deletes == null ? key() : key() + " " + MetadataFiles.keyOf(deletes.location());
  }

  public long hiddenRows() {
    return deletes == null ? 0 : deletes.recordCount();
  }

  /** Those that are not hidden. */
  public long rows() {
    return data.recordCount() - hiddenRows();
  }

  public static long rowsOf(List<TableFile> files) {
    return files.stream().mapToLong(TableFile::rows).sum();
  }

  /** What a snapshot's delete files hide in all. */
  public static long hiddenRowsIn(@Nullable Snapshot snapshot) {
    return snapshot == null
        ? 0
        : Long.parseLong(
            snapshot.summary().getOrDefault(SnapshotSummary.TOTAL_POS_DELETES_PROP, "0"));
  }

  /** A copy that may be kept, and that lacks the data file's bounds. */
  public TableFile withoutStats() {
    return new TableFile(key, data.copyWithoutStats(), deletes);
  }

  /** The file as a scan reads it. */
  public InputFile input() {
    InputFile whole = FileEntries.inputOf(data);
    return deletes == null
        ? whole
        : whole.amendedBy(
            Amendments.deleting(
                data.location(), new Amendments.Positions(FileEntries.inputOf(deletes))));
  }
}
