package dev.mayfly.tables;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.scan.RowSet;
import dev.mayfly.tables.scan.SnapshotIndex;
import dev.mayfly.tables.scan.Wanted;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Snapshot;

/** Reads from plans which rows of a table a statement is sure to deal with. */
public final class RowSets {
  private RowSets() {}

  /** The partitions whose rows some queries take from a table as it is now. */
  public static RowSet partitionsReadBy(List<Plan> queries, Table table) {
    Snapshot current = table.metadata.currentSnapshot();
    Long snapshot = current == null ? null : current.snapshotId();
    var flows =
        new ScanFlows(
            scan ->
                scan.index() instanceof SnapshotIndex index
                    && index.identity().table().equals(table.metadata.uuid())
                    && Objects.equals(index.identity().snapshot(), snapshot),
            scan ->
                new ScanFlows.Partitioning(
                    partitionColumns(scan, table, _ -> true),
                    partitionColumns(scan, table, field -> field.transform().isIdentity())));
    return new RowSet(
        queries.stream()
            .flatMap(query -> flows.reaching(Planner.withConditionsOnScans(query)).stream())
            .map(scan -> partitionsOf(scan, table))
            .toList());
  }

  private static Wanted partitionsOf(Plan.Scan scan, Table table) {
    Set<Integer> partitioning = partitionColumns(scan, table, _ -> true);
    List<Expr> conditions =
        scan.conditions().stream()
            .filter(each -> Exprs.columns(List.of(each)).stream().anyMatch(partitioning::contains))
            .toList();
    return conditions.isEmpty()
        ? Wanted.EVERYTHING
        : new Wanted(fieldsOf(scan), Exprs.and(conditions));
  }

  private static Set<Integer> partitionColumns(
      Plan.Scan scan, Table table, Predicate<PartitionField> counts) {
    List<Integer> ids =
        table.metadata.spec().fields().stream()
            .filter(counts)
            .map(PartitionField::sourceId)
            .toList();
    return IntStream.range(0, fieldsOf(scan).size())
        .filter(at -> ids.contains(fieldsOf(scan).get(at).id()))
        .boxed()
        .collect(Collectors.toSet());
  }

  private static List<StoredField> fieldsOf(Plan.Scan scan) {
    return ((SnapshotIndex) Objects.requireNonNull(scan.index())).fields();
  }

  /** The rows that some queries may read. */
  public static RowSet readBy(List<Plan> queries, Table table) {
    return new RowSet(
        queries.stream().flatMap(query -> table.readsOf(query, _ -> true).stream()).toList());
  }

  /** Whether a query has no rows, whatever it reads. */
  public static boolean isEmpty(Plan query) {
    return switch (query) {
      case Plan.Values values -> values.rows().isEmpty();
      case Plan.Project project -> isEmpty(project.input());
      case Plan.Filter filter -> ScanFlows.isNever(filter.condition()) || isEmpty(filter.input());
      case Plan.Sort sort -> sort.limit() == 0 || isEmpty(sort.input());
      default -> false;
    };
  }

  /** Whether some rows are those in which one expression has one value. */
  public static boolean haveOneValue(RowSet rows) {
    List<Expr> only =
        rows.parts().stream().flatMap(part -> conditionsOf(part).stream()).distinct().toList();
    return only.size() == 1
        && only.getFirst() instanceof Expr.Compare compare
        && compare.comparison() == Expr.Comparison.EQUAL;
  }

  /** The parts of some rows whose conditions do not include all those of a part of others. */
  public static RowSet beyond(RowSet rows, RowSet others) {
    return new RowSet(
        rows.parts().stream()
            .filter(
                part ->
                    others.parts().stream()
                        .noneMatch(other -> conditionsOf(part).containsAll(conditionsOf(other))))
            .toList());
  }

  private static List<Expr> conditionsOf(Wanted rows) {
    return Exprs.conjuncts(rows.condition());
  }

  /** Those that the query of a DELETE finds, if that depends on nothing but their values. */
  public static RowSet surelyDeletedBy(Plan query) {
    return RowChanges.wholeFilesOf(query) instanceof Commit.Deleted(Wanted rows)
        ? new RowSet(List.of(rows))
        : RowSet.NONE;
  }
}
