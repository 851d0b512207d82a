package dev.mayfly.tables.commit;

import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.FileChoice;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Tells a table's upkeep from changes of its rows. */
public final class SameRows {
  private SameRows() {}

  /** Names a table's rows by the snapshot that last changed them, even if that has expired. */
  public static String nameOf(TableMetadata head) {
    Snapshot current = head.currentSnapshot();
    return current == null
        ? ""
        : current.summary().getOrDefault(Commit.ROWS_OF, Long.toString(current.snapshotId()));
  }

  /**
   * Whether a whole history shows only compactions after a version in the catalog.
   *
   * @param onlyWentOn as {@link Commit.Spared#onlyWentOn}
   */
  public static boolean since(long version, boolean onlyWentOn, TableMetadata whole) {
    Snapshot snapshot = whole.currentSnapshot();
    if (snapshot == null) {
      return true;
    }
    while (snapshot != null && Conflicts.versionOf(snapshot) > version) {
      if (!snapshot.operation().equals(DataOperations.REPLACE) || snapshot.parentId() == null) {
        return false;
      }
      snapshot = whole.snapshot(snapshot.parentId());
    }
    return snapshot != null && (onlyWentOn || !wasRolledBackTo(snapshot, whole));
  }

  /**
   * Whether no rows of some files have changed since a version. If a roll-back or an expiry hides
   * that, it is enough that there are none to lose.
   *
   * @param stored the table's head, with the log of its snapshots that a draft lacks
   */
  public static boolean in(FileChoice files, Commit.Spared spared, TableMetadata stored) {
    long version = spared.version();
    return Conflicts.afterVersion(version, files.table(), files.storage())
        .filter(
            _ -> spared.onlyWentOn() || !Conflicts.wentBackFrom(version, stored, files.storage()))
        .map(since -> !since.touch(files))
        .orElseGet(() -> files.in(files.table().currentSnapshot(), TableFile::key).isEmpty());
  }

  /** A head has no version for a roll-back, so any may be the newer work. */
  static boolean wasRolledBackTo(Snapshot snapshot, TableMetadata whole) {
    return whole.snapshotLog().stream()
        .anyMatch(
            entry ->
                entry.snapshotId() == snapshot.snapshotId()
                    && entry.timestampMillis() > snapshot.timestampMillis());
  }
}
