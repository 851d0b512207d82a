package dev.mayfly.tables.commit;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * What a retention keeps. It is not in that record, which workers read without Iceberg's library.
 */
public final class StayingSnapshots {
  private StayingSnapshots() {}

  /** The ids of those that stay of a table's whole history. */
  public static Set<Long> of(Retention retention, TableMetadata table, long nowMs) {
    Set<Long> staying = new HashSet<>();
    if (table.currentSnapshot() != null) {
      SnapshotUtil.ancestorIds(table.currentSnapshot(), table::snapshot).stream()
          .limit(retention.last())
          .forEach(staying::add);
    }
    for (Snapshot snapshot : table.snapshots()) {
      if (isWithin(retention.age(), snapshot.timestampMillis(), nowMs)) {
        staying.add(snapshot.snapshotId());
      }
    }
    List<HistoryEntry> log = table.snapshotLog();
    for (int next = 1; retention.declared() && next < log.size(); next++) {
      if (isWithin(retention.age(), log.get(next).timestampMillis(), nowMs)) {
        staying.add(log.get(next - 1).snapshotId());
      }
    }
    return staying;
  }

  /** A snapshot can be dated ahead, and an age of zero must still keep nothing. */
  private static boolean isWithin(Duration age, long atMs, long nowMs) {
    return Duration.ofMillis(Math.max(0, nowMs - atMs)).compareTo(age) < 0;
  }
}
