package dev.mayfly.tables;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.commit.JointCommit;
import dev.mayfly.tables.commit.NetCommit;
import dev.mayfly.tables.scan.Wanted;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadataParser;

/**
 * A table as the steps of a transaction have left it so far.
 *
 * @param first as it was before them all, or as one of them has defined it
 * @param hasRows whether a phase has added a snapshot
 * @param reads what the steps that write other tables have read of it
 */
public record PrivateTable(
    Table first, Table now, List<TableChange> alterations, boolean hasRows, List<Wanted> reads) {
  public static PrivateTable of(Table table) {
    return new PrivateTable(table, table, List.of(), false, List.of());
  }

  /** Whether a write that is planned on it suits the commit stage as it is. */
  public boolean isUntouched() {
    return alterations.isEmpty() && !hasRows;
  }

  public PrivateTable altered(List<TableChange> changes) {
    Table result =
        changes.stream().anyMatch(TableChange.RollBack.class::isInstance) ? now.withHistory() : now;
    for (TableChange change : changes) {
      result = result.alter(change);
    }
    // A table that is not stored yet may as well have been defined so.
    return first.metadata.metadataFileLocation() == null && !hasRows
        ? new PrivateTable(result, result, List.of(), false, List.of())
        : new PrivateTable(first, result, Plans.concat(alterations, changes), hasRows, reads);
  }

  public PrivateTable readBy(Plan query) {
    return new PrivateTable(
        first,
        now,
        alterations,
        hasRows,
        Stream.concat(reads.stream(), now.readsOf(query).stream()).distinct().toList());
  }

  /** The same, with the head that a {@link dev.mayfly.tables.commit.PrivateCommit} has made. */
  public PrivateTable at(byte[] head, Catalog storage) {
    return new PrivateTable(
        first,
        Table.parse(now.name, head, now.bucket, storage).atLevel(now.level),
        alterations,
        true,
        reads);
  }

  /** The same, for the planning of a later phase. */
  public PrivateTable in(Catalog storage) {
    return new PrivateTable(first, now.in(storage), alterations, hasRows, reads);
  }

  /** What its commit stage is to do, given the last phase's own writes by their tables' ids. */
  JointCommit.Part partOf(Map<String, JointCommit.Written> written, Commit.Terms terms) {
    JointCommit.Written own = written.get(first.metadata.uuid());
    return own == null
        ? new NetCommit(
            TableWrite.append(first).under(terms).commit(reads, new Commit.Nothing()),
            TableMetadataParser.toJson(now.metadata),
            alterations)
        : new JointCommit.Written(own.commit().under(terms), own.inputs(), reads);
  }
}
