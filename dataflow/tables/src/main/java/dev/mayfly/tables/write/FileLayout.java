package dev.mayfly.tables.write;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.formats.parquet.ParquetWriter;
import dev.mayfly.operators.planner.Destination;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What writers know of a table.
 *
 * @param table its name, for messages
 * @param order that of the rows in a file
 * @param orderId what a file's entry says of that order
 */
public record FileLayout(
    String table,
    Schema columns,
    List<StoredField> fields,
    List<Transform> partitioning,
    List<SortKey> order,
    int orderId,
    ParquetWriter.Style style)
    implements Serializable {
  /** How rows must reach a writer, if that matters. They start with the table's columns. */
  public Optional<Destination.Arrangement> arrangementOf(List<Type> rows) {
    if (!isArranged()) {
      return Optional.empty();
    }
    List<Type> types = arranged(rows);
    List<Integer> keys = IntStream.range(rows.size(), types.size() - 1).boxed().toList();
    List<SortKey> sorting = new ArrayList<>();
    keys.forEach(key -> sorting.add(new SortKey(key, false, false)));
    sorting.addAll(order);
    sorting.add(new SortKey(types.size() - 1, false, false));
    return Optional.of(
        new Destination.Arrangement(new PartitionKeys.Spec(this), types, keys, sorting));
  }

  /** The same, as if it were also partitioned by an INTEGER that follows the table's columns. */
  public FileLayout withLayers() {
    var layer = new Transform(Transform.Kind.IDENTITY, columns.size(), 0);
    return new FileLayout(
        table,
        columns,
        fields,
        Stream.concat(partitioning.stream(), Stream.of(layer)).toList(),
        order,
        orderId,
        style);
  }

  public boolean isArranged() {
    return !partitioning.isEmpty() || !order.isEmpty();
  }

  /** The types with which such rows reach a writer. */
  List<Type> arranged(List<Type> rows) {
    return isArranged() ? Stream.concat(rows.stream(), keyTypes().stream()).toList() : rows;
  }

  /** Those of the columns that {@link PartitionKeys} adds. */
  List<Type> keyTypes() {
    List<Type> types = new ArrayList<>();
    partitioning.forEach(
        each ->
            types.add(
                each.column() == columns.size()
                    ? Type.INTEGER
                    : each.resultType(columns.type(each.column()))));
    types.add(Type.BIGINT);
    return types;
  }
}
