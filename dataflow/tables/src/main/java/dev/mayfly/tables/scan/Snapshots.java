package dev.mayfly.tables.scan;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.metadata.IcebergTypes;
import java.time.Instant;
import java.util.List;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;

/** The rows of an Iceberg table, now and earlier. */
public interface Snapshots {
  /** The columns that tell one row of a table from all others. */
  Schema ROW_ID =
      Schema.of(new Schema.Column("$path", Type.VARCHAR), new Schema.Column("$pos", Type.BIGINT));

  /** Its rows. */
  Plan.Scan scan();

  /** Its rows, each followed by its {@link #ROW_ID}. */
  Plan.Scan scanWithRowIds();

  /** The rows of a snapshot, with the columns that the table had when that was made. */
  Plan.Scan scanVersion(long snapshotId);

  /** The same for the snapshot that was the current one at a time, by its committer's clock. */
  Plan.Scan scanAsOf(Instant time);

  /** That of a scan of some columns. */
  static Schema schemaOf(List<NestedField> columns, boolean withRowIds) {
    Schema own = IcebergTypes.schemaOf(columns);
    return withRowIds ? own.concat(ROW_ID) : own;
  }

  /** The same scan's fields. */
  static List<StoredField> fieldsOf(List<NestedField> columns, boolean withRowIds) {
    return Plans.concat(
        IcebergTypes.fieldsOf(columns),
        withRowIds ? List.of(StoredField.PATH, StoredField.POSITION) : List.of());
  }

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
