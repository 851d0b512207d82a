package dev.mayfly.tables;

import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.metadata.IcebergTypes;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Changes the fields of a ROW within a table's columns. The library's own changes name a field by
 * one text, which can't tell a dot in a name from a level. A mistake is an {@link
 * IllegalArgumentException}.
 */
final class RowFields {
  private RowFields() {}

  static TableMetadata add(TableMetadata table, TableChange.AddField add) {
    TableColumn field = add.field();
    if (field.required()) {
      throw new IllegalArgumentException("a field of a row can't be NOT NULL");
    }
    var ids = new AtomicInteger(table.lastColumnId());
    NestedField added =
        NestedField.optional(
            ids.incrementAndGet(),
            field.name(),
            IcebergTypes.toIceberg(field.type(), ids),
            field.comment());
    return changed(table, add.path(), ids.get(), fields -> Plans.concat(fields, List.of(added)));
  }

  static TableMetadata drop(TableMetadata table, TableChange.DropField drop) {
    return changed(
        table,
        drop.path(),
        table.lastColumnId(),
        fields -> {
          NestedField gone = named(fields, drop.name());
          if (fields.size() == 1) {
            throw new IllegalArgumentException("a row needs a field");
          }
          return fields.stream().filter(each -> !each.equals(gone)).toList();
        });
  }

  static TableMetadata rename(TableMetadata table, TableChange.RenameField rename) {
    return changed(
        table,
        rename.path(),
        table.lastColumnId(),
        fields ->
            with(
                fields,
                NestedField.from(named(fields, rename.from())).withName(rename.to()).build()));
  }

  private static TableMetadata changed(
      TableMetadata table, List<String> path, int lastId, UnaryOperator<List<NestedField>> change) {
    List<NestedField> columns =
        changed(table.schema().asStruct(), path, change).asStructType().fields();
    // This refuses two fields of one name, and a type that is too deep.
    var _ = IcebergTypes.schemaOf(columns);
    return TableMetadata.buildFrom(table)
        .setCurrentSchema(new org.apache.iceberg.Schema(columns), lastId)
        .build();
  }

  private static Type changed(
      Type type, List<String> path, UnaryOperator<List<NestedField>> change) {
    if (path.isEmpty() && type.isStructType()) {
      return Types.StructType.of(change.apply(type.asStructType().fields()));
    } else if (path.isEmpty() || type.isPrimitiveType()) {
      throw new IllegalArgumentException(
          "only a ROW has fields, and not " + IcebergTypes.toMayfly(type));
    }
    NestedField part = named(type.asNestedType().fields(), path.getFirst());
    Type inner = changed(part.type(), path.subList(1, path.size()), change);
    return switch (type) {
      case Types.ListType list -> Types.ListType.ofOptional(list.elementId(), inner);
      case Types.MapType map ->
          Types.MapType.ofOptional(map.keyId(), map.valueId(), map.keyType(), inner);
      default ->
          Types.StructType.of(
              with(type.asStructType().fields(), NestedField.from(part).ofType(inner).build()));
    };
  }

  private static List<NestedField> with(List<NestedField> fields, NestedField changed) {
    return fields.stream()
        .map(each -> each.fieldId() == changed.fieldId() ? changed : each)
        .toList();
  }

  private static NestedField named(List<NestedField> fields, String name) {
    return fields.stream()
        .filter(each -> each.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("it has no field " + name));
  }
}
