package dev.mayfly.tables.commit;

import dev.mayfly.tables.scan.FileChoice;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Tells a table's upkeep from changes of its rows. */
public final class SameRows {
  private SameRows() {}

  /** Whether a whole history shows only compactions after a version in the catalog. */
  public static boolean since(long version, TableMetadata whole) {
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
    return snapshot != null && !wasRolledBackTo(snapshot, whole);
  }

  /** Whether the history shows that no rows of some files have changed since a version. */
  public static boolean in(FileChoice files, long version) {
    return !Conflicts.wentBackFrom(version, files.table(), files.storage())
        && Conflicts.afterVersion(version, files.table(), files.storage())
            .filter(since -> !since.touch(files))
            .isPresent();
  }

  /** A roll-back records no version, so any may be the newer work. */
  private static boolean wasRolledBackTo(Snapshot snapshot, TableMetadata whole) {
    return whole.snapshotLog().stream()
        .anyMatch(
            entry ->
                entry.snapshotId() == snapshot.snapshotId()
                    && entry.timestampMillis() > snapshot.timestampMillis());
  }
}
