package dev.mayfly.tables;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.scan.RowSet;
import dev.mayfly.tables.scan.SnapshotIndex;
import dev.mayfly.tables.scan.Wanted;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Snapshot;

/** Reads from plans which rows of a table a statement is sure to deal with. */
public final class RowSets {
  private RowSets() {}

  /** The partitions that some queries read of a table as it is now. */
  public static RowSet partitionsReadBy(List<Plan> queries, Table table) {
    Set<Integer> partitioning =
        table.metadata.spec().fields().stream()
            .map(PartitionField::sourceId)
            .collect(Collectors.toSet());
    Snapshot current = table.metadata.currentSnapshot();
    Long snapshot = current == null ? null : current.snapshotId();
    List<Wanted> parts = new ArrayList<>();
    for (Plan.Scan scan :
        queries.stream().flatMap(each -> Planner.scansOf(each).stream()).toList()) {
      if (scan.index() instanceof SnapshotIndex index
          && index.identity().table().equals(table.metadata.uuid())
          && Objects.equals(index.identity().snapshot(), snapshot)) {
        List<Expr> conditions =
            scan.conditions().stream()
                .filter(
                    condition ->
                        Exprs.columns(List.of(condition)).stream()
                            .anyMatch(at -> partitioning.contains(index.fields().get(at).id())))
                .toList();
        parts.add(
            conditions.isEmpty()
                ? Wanted.EVERYTHING
                : new Wanted(index.fields(), Exprs.and(conditions)));
      }
    }
    return new RowSet(parts);
  }

  /** The rows that some queries may read. */
  public static RowSet readBy(List<Plan> queries, Table table) {
    return new RowSet(
        queries.stream().flatMap(query -> table.readsOf(query, _ -> true).stream()).toList());
  }

  /** Those that the query of a DELETE finds, if that depends on nothing but their values. */
  public static RowSet surelyDeletedBy(Plan query) {
    return RowChanges.wholeFilesOf(query) instanceof Commit.Deleted(Wanted rows)
        ? new RowSet(List.of(rows))
        : RowSet.NONE;
  }
}
