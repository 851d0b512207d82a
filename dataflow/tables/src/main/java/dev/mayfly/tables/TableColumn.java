package dev.mayfly.tables;

import dev.mayfly.api.data.Type;
import dev.mayfly.tables.metadata.IcebergTypes;
import java.io.Serializable;
import java.util.List;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param required whether it is NOT NULL
 */
public record TableColumn(String name, Type type, boolean required, @Nullable String comment)
    implements Serializable {
  /** Those of an Iceberg schema. */
  public static List<TableColumn> allOf(List<NestedField> columns) {
    return columns.stream()
        .map(
            each ->
                new TableColumn(
                    each.name(), IcebergTypes.toMayfly(each.type()), each.isRequired(), each.doc()))
        .toList();
  }
}
