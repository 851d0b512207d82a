package dev.mayfly.tables.outside;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.tables.metadata.IcebergTypes;
import dev.mayfly.tables.scan.Bounds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type.PrimitiveType;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * The fields of another engine's table, as Mayfly reads them.
 *
 * @param schema the one that is read
 * @param written those under which the files that are read may have been written
 */
record OutsideFields(
    TableMetadata table,
    org.apache.iceberg.Schema schema,
    List<org.apache.iceberg.Schema> written) {
  private static final int FIRST_FORMAT_THAT_PROMOTES_DATES = 3;

  /**
   * A replace starts a new line of snapshots, and may give a field's id to any type. Only a line
   * that is known back to its start shows which schemas are not its own.
   */
  static OutsideFields of(
      TableMetadata table, @Nullable Snapshot snapshot, org.apache.iceberg.Schema schema) {
    Set<org.apache.iceberg.Schema> line = new HashSet<>();
    Snapshot each = snapshot;
    for (int left = table.snapshots().size(); left > 0 && each != null; left--) {
      var own = each.schemaId() == null ? null : table.schemasById().get(each.schemaId());
      if (own == null) {
        break;
      }
      line.add(own);
      if (each.parentId() == null && addedAllItsFiles(each)) {
        return new OutsideFields(table, schema, List.copyOf(line));
      }
      each = each.parentId() == null ? null : table.snapshot(each.parentId());
    }
    return new OutsideFields(table, schema, snapshot == null ? List.of() : table.schemas());
  }

  /** An expiry may also erase the name of a snapshot's parent. */
  private static boolean addedAllItsFiles(Snapshot snapshot) {
    Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
    return summary
        .getOrDefault(SnapshotSummary.ADDED_FILES_PROP, "0")
        .equals(summary.get(SnapshotSummary.TOTAL_DATA_FILES_PROP));
  }

  /** A tool that adopts files sets a name mapping, and copies their bounds as they are. */
  Bounds bounds() {
    Set<Integer> retyped = new HashSet<>();
    for (NestedField field : schema.columns()) {
      for (org.apache.iceberg.Schema each : written) {
        var then = each.findType(field.fieldId());
        if (then != null
            && field.type().isPrimitiveType()
            && !keepsBounds(then, field.type().asPrimitiveType())) {
          retyped.add(field.fieldId());
        }
      }
    }
    return new Bounds(
        schema,
        retyped,
        true,
        table.properties().containsKey(TableProperties.DEFAULT_NAME_MAPPING));
  }

  private static boolean keepsBounds(org.apache.iceberg.types.Type then, PrimitiveType now) {
    return then.equals(now)
        || (!(then instanceof Types.DateType) && TypeUtil.isPromotionAllowed(then, now));
  }

  /** The columns that the user has listed, or all. */
  List<NestedField> columns(@Nullable Schema listed) {
    if (listed != null) {
      return listed.columns().stream().map(this::find).toList();
    }
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    try {
      for (NestedField column : schema.columns()) {
        var _ = typeOf(column);
        if (!names.add(column.name())) {
          throw new BadInputException("Two columns are named " + column.name() + ", but for case.");
        }
      }
    } catch (BadInputException e) {
      throw new BadInputException(e.getMessage() + " To read the other columns, list them.");
    }
    return schema.columns();
  }

  private NestedField find(Schema.Column listed) {
    NestedField exact = schema.asStruct().field(listed.name());
    List<NestedField> found =
        exact != null
            ? List.of(exact)
            : schema.columns().stream()
                .filter(each -> each.name().equalsIgnoreCase(listed.name()))
                .toList();
    if (found.size() != 1) {
      throw new BadInputException("It has no column " + listed.name() + ".");
    }
    Type type = typeOf(found.getFirst());
    if (!type.equals(listed.type())) {
      throw new BadInputException(
          "Column %s is %s, but is listed as %s.".formatted(listed.name(), type, listed.type()));
    }
    return found.getFirst();
  }

  private Type typeOf(NestedField column) {
    try {
      Type type = IcebergTypes.toMayfly(column.type());
      within(List.of(column)).values().forEach(this::refuseFormerDate);
      return type;
    } catch (BadInputException | IllegalArgumentException e) {
      throw new BadInputException("Column " + column.name() + ": " + e.getMessage());
    }
  }

  /** The library would take old bounds for microseconds, and so could pass over a delete file. */
  private void refuseFormerDate(NestedField field) {
    if (field.type() instanceof Types.TimestampType
        && table.formatVersion() >= FIRST_FORMAT_THAT_PROMOTES_DATES
        && written.stream()
            .anyMatch(each -> each.findType(field.fieldId()) instanceof Types.DateType)) {
      throw new BadInputException("Mayfly can't read a date that was changed to a timestamp.");
    }
  }

  /** Some columns and all the fields inside them, by id. */
  static Map<Integer, NestedField> within(List<NestedField> columns) {
    return TypeUtil.indexById(Types.StructType.of(columns));
  }

  /** A delete still compares a field that has been dropped. */
  private org.apache.iceberg.Schema schemaWith(int fieldId) {
    return Stream.concat(Stream.of(schema), table.schemas().reversed().stream())
        .filter(each -> each.findField(fieldId) != null)
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    "An equality delete compares field %d, which no schema has."
                        .formatted(fieldId)));
  }

  /** A field that an equality delete compares. */
  NestedField compared(int fieldId) {
    return schemaWith(fieldId).findField(fieldId);
  }

  /** The same, for a scan. */
  Amendments.KeyField keyField(int fieldId) {
    org.apache.iceberg.Schema owner = schemaWith(fieldId);
    String name = owner.findColumnName(fieldId);
    Map<Integer, Integer> parents = TypeUtil.indexParents(owner.asStruct());
    List<Integer> ids = new ArrayList<>();
    for (Integer id = fieldId; id != null; id = parents.get(id)) {
      var type = owner.findType(id);
      if (ids.isEmpty() ? type.isNestedType() : !type.isStructType()) {
        throw new BadInputException(
            "An equality delete compares " + name + ", which is not one plain value.");
      }
      ids.addFirst(id);
    }
    return new Amendments.KeyField(name, ids, typeOf(owner.findField(fieldId)));
  }

  /** The mapping for a file that was added under one of these schemas. */
  @Nullable Map<String, Amendments.Mapped> nameMapping(List<org.apache.iceberg.Schema> then) {
    String json = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    return json == null ? null : byName(NameMappingParser.fromJson(json).asMappedFields(), then);
  }

  private static Map<String, Amendments.Mapped> byName(
      @Nullable MappedFields fields, List<org.apache.iceberg.Schema> then) {
    Map<String, Amendments.Mapped> byName = new HashMap<>();
    for (MappedField field : fields == null ? List.<MappedField>of() : fields.fields()) {
      if (field.id() != null) {
        var members = byName(field.nestedMapping(), then);
        for (String name : field.names()) {
          boolean reused =
              field.names().size() > 1
                  && then.stream().anyMatch(each -> namesASibling(each, field.id(), name));
          byName.put(name, new Amendments.Mapped(field.id(), members, reused));
        }
      }
    }
    return byName;
  }

  private static boolean namesASibling(org.apache.iceberg.Schema schema, int id, String name) {
    Integer parent = TypeUtil.indexParents(schema.asStruct()).get(id);
    List<NestedField> siblings =
        parent == null ? schema.columns() : schema.findType(parent).asNestedType().fields();
    return schema.findField(id) != null
        && siblings.stream().anyMatch(each -> each.fieldId() != id && each.name().equals(name));
  }
}
