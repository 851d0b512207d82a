package dev.mayfly.tables.commit;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.tables.metadata.IcebergTypes;
import dev.mayfly.tables.scan.Wanted;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/**
 * The partitions that an overwrite names. It goes by partition values alone. A file's bounds are
 * not exact, and would tell of its rows to a user who may not read them.
 */
record NamedPartitions(Wanted rows, TableMetadata table) {
  /** Refuses a column by whose own values the table is not partitioned. */
  void requireWhole(String name) {
    for (int id : columnIds()) {
      if (placeIn(table.spec(), id) < 0) {
        throw new BadInputException(
            "INSERT OVERWRITE must name whole partitions, but %s is not partitioned by %s itself. Use DELETE and INSERT."
                .formatted(name, table.schema().findColumnName(id)));
      }
    }
  }

  /** Which field of a partitioning holds a column's own values, or -1. */
  private static int placeIn(PartitionSpec spec, int columnId) {
    return IntStream.range(0, spec.fields().size())
        .filter(at -> spec.fields().get(at).sourceId() == columnId)
        .filter(at -> keepsValues(spec.fields().get(at), spec))
        .findFirst()
        .orElse(-1);
  }

  private static boolean keepsValues(PartitionField field, PartitionSpec spec) {
    return field.transform().isIdentity()
        || (field.transform().toString().equals("day")
            && spec.schema().findType(field.sourceId()) instanceof Types.DateType);
  }

  /**
   * Whether it is clear of each file of a partitioning if it is meant. If no column is named, that
   * may be because the statement was written for the earlier partitioning.
   */
  boolean decides(int specId) {
    return specId == table.defaultSpecId()
        || (!columnIds().isEmpty()
            && columnIds().stream().allMatch(id -> placeIn(table.spec(specId), id) >= 0));
  }

  private List<Integer> columnIds() {
    return Exprs.columns(List.of(rows.condition())).stream()
        .mapToObj(column -> rows.fields().get(column).id())
        .toList();
  }

  /** Whether they hold a file of such a partitioning. */
  boolean hold(DataFile file) {
    Vector result =
        Evaluator.of(Exprs.mapColumns(rows.condition(), column -> valueIn(file, column)))
            .evaluate(new Batch(new Vector[0], 1));
    return !result.isNull(0) && result.getLong(0) != 0;
  }

  private Expr valueIn(DataFile file, Expr.Column column) {
    int id = rows.fields().get(column.index()).id();
    Object value = file.partition().get(placeIn(table.spec(file.specId()), id), Object.class);
    return new Expr.Literal(
        value == null ? null : IcebergTypes.boxed(table.schema().findType(id), value),
        column.type());
  }
}
