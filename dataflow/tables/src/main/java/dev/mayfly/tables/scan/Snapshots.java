package dev.mayfly.tables.scan;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import java.time.Instant;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** The rows of an Iceberg table, now and earlier. */
public interface Snapshots {
  /** Its rows. */
  Plan.Scan scan();

  /** The rows of a snapshot, with the columns that the table had when that was made. */
  Plan.Scan scanVersion(long snapshotId);

  /** The same for the snapshot that was the current one at a time, by its committer's clock. */
  Plan.Scan scanAsOf(Instant time);

  /** Finds a snapshot, or refuses with the table's name. */
  static Snapshot withId(long id, TableMetadata table, String name) {
    Snapshot snapshot = table.snapshot(id);
    if (snapshot == null) {
      throw new BadInputException("The table %s has no snapshot %d.".formatted(name, id));
    }
    return snapshot;
  }

  /** The same for the one that was current at a time. */
  static long idAt(Instant time, TableMetadata table, String name) {
    long id =
        table.snapshotLog().reversed().stream()
            .filter(entry -> !Instant.ofEpochMilli(entry.timestampMillis()).isAfter(time))
            .findFirst()
            .orElseThrow(
                () ->
                    new BadInputException(
                        "The table %s has no snapshot from %s or before.".formatted(name, time)))
            .snapshotId();
    if (table.snapshot(id) == null) {
      throw new BadInputException(
          "The snapshot that the table %s had at %s has expired.".formatted(name, time));
    }
    return id;
  }
}
