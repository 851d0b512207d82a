package dev.mayfly.tables;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.metadata.IcebergTypes;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.metadata.Stamps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/** Makes and changes a table's metadata. It throws {@link BadInputException} if it can't. */
public final class Definitions {
  /** The property that holds a table's comment, as in Trino and Spark. */
  static final String COMMENT = "comment";

  private Definitions() {}

  /** The columns of an Iceberg schema. */
  public static List<TableColumn> columnsOf(List<NestedField> columns) {
    return columns.stream()
        .map(
            each ->
                new TableColumn(
                    each.name(), IcebergTypes.toMayfly(each.type()), each.isRequired(), each.doc()))
        .toList();
  }

  static TableMetadata create(String name, TableDefinition definition, String bucket, int level) {
    return refusing("create", name, () -> created(definition, bucket, level));
  }

  /** Changes a head from which {@link Stamps} has taken the times. */
  public static TableMetadata alter(
      String name, TableMetadata table, TableChange change, FileIO storage) {
    return refusing(
        "alter",
        name,
        () -> History.withoutUnusedSchemas(altered(table, change, storage), storage));
  }

  /**
   * The library checks some things only as it parses, and a head that it refuses must never be
   * stored.
   */
  private static TableMetadata refusing(String verb, String name, Supplier<TableMetadata> work) {
    try {
      TableMetadata result = work.get();
      var _ = TableMetadataParser.fromJson(TableMetadataParser.toJson(result));
      return result;
    } catch (IllegalArgumentException | ValidationException e) {
      throw new BadInputException(
          "Can't %s the table %s: %s.".formatted(verb, name, e.getMessage()), e);
    }
  }

  private static TableMetadata created(TableDefinition definition, String bucket, int level) {
    AtomicInteger ids = new AtomicInteger();
    List<NestedField> fields = new ArrayList<>();
    for (TableColumn column : definition.columns()) {
      requireFree(fields, column.name());
      fields.add(
          NestedField.builder()
              .withId(ids.incrementAndGet())
              .withName(column.name())
              .isOptional(!column.required())
              .ofType(IcebergTypes.toIceberg(column.type(), ids))
              .withDoc(column.comment())
              .build());
    }
    require(!fields.isEmpty(), "a table needs a column");
    Schema schema = new Schema(fields);
    Map<String, String> properties = new HashMap<>();
    properties.put(TableProperties.FORMAT_VERSION, "2");
    properties.put(
        TableProperties.PARQUET_COMPRESSION, level < Table.SETTINGS_LEVEL ? "snappy" : "zstd");
    // A scan of one partition decodes a whole manifest, which by default may have 8 MiB.
    properties.put(TableProperties.MANIFEST_TARGET_SIZE_BYTES, Integer.toString(2 << 20));
    properties.putAll(definition.settings());
    if (definition.comment() != null) {
      properties.put(COMMENT, definition.comment());
    }
    // Nothing is stored there, so another engine's clean-up of the table's folder finds nothing.
    String location = MetadataFiles.location(bucket, "_mayfly/tables/" + UUID.randomUUID());
    return TableMetadata.newTableMetadata(
        schema,
        Layouts.parsePartitioning(definition.partitioning(), schema),
        Layouts.parseOrder(definition.sortedBy(), schema),
        location,
        properties);
  }

  private static TableMetadata altered(TableMetadata table, TableChange change, FileIO storage) {
    Draft draft = new Draft(table, storage);
    Schema schema = table.schema();
    UpdateSchema columns = draft.table().updateSchema();
    switch (change) {
      case TableChange.AddColumn(TableColumn column) -> {
        requireFree(schema.columns(), column.name());
        requireNoPartitionField(table, column.name(), table.lastColumnId() + 1);
        require(
            !column.required(),
            "a new column can't be NOT NULL, since earlier rows have no value in it");
        columns
            .addColumn(
                null,
                column.name(),
                IcebergTypes.toIceberg(column.type(), new AtomicInteger()),
                column.comment())
            .commit();
      }
      case TableChange.DropColumn(String name) ->
          columns.deleteColumn(droppable(table, name)).commit();
      case TableChange.RenameColumn(String from, String to) -> {
        requireFree(schema.columns(), to);
        requireNoPartitionField(table, to, column(schema, from).fieldId());
        columns.renameColumn(column(schema, from).name(), to).commit();
      }
      case TableChange.AddField add -> draft.commit(table, RowFields.add(table, add));
      case TableChange.DropField drop -> draft.commit(table, RowFields.drop(table, drop));
      case TableChange.RenameField rename -> draft.commit(table, RowFields.rename(table, rename));
      case TableChange.SetType(String name, Type type) -> {
        require(!type.isNested(), "the type of a column can't be changed to " + type);
        columns
            .updateColumn(
                column(schema, name).name(),
                IcebergTypes.toIceberg(type, new AtomicInteger()).asPrimitiveType())
            .commit();
      }
      case TableChange.DropNotNull(String name) ->
          columns.makeColumnOptional(column(schema, name).name()).commit();
      case TableChange.CommentOnColumn(String name, String text) ->
          columns.updateColumnDoc(column(schema, name).name(), text).commit();
      case TableChange.Comment(String text) -> {
        var properties = draft.table().updateProperties();
        (text == null ? properties.remove(COMMENT) : properties.set(COMMENT, text)).commit();
      }
      case TableChange.SetProperty(String property, String value) ->
          draft.table().updateProperties().set(property, value).commit();
      case TableChange.SetPartitioning(List<String> fields) ->
          repartition(draft, Layouts.parsePartitioning(fields, schema));
      case TableChange.SetSortedBy(List<String> fields) ->
          draft.commit(table, table.replaceSortOrder(Layouts.parseOrder(fields, schema)));
      case TableChange.RollBack(long snapshot) -> {
        draft.table().manageSnapshots().rollbackTo(snapshot).commit();
        Schema earlier = restored(table, table.snapshot(snapshot).schemaId());
        draft.commit(
            table,
            TableMetadata.buildFrom(Layouts.leavingNamesTo(earlier, draft.current()))
                .setCurrentSchema(earlier, table.lastColumnId())
                .build());
      }
    }
    return draft.current();
  }

  /**
   * An earlier list of columns. Later snapshots are read through the current one, so a column stays
   * as wide and as optional as it has become, and one that partitions or sorts the table stays,
   * under a free name.
   */
  private static Schema restored(TableMetadata table, int schemaId) {
    Schema earlier = Objects.requireNonNull(table.schemasById().get(schemaId));
    List<NestedField> columns = new ArrayList<>();
    for (NestedField column : earlier.columns()) {
      columns.add(
          table.schemas().stream()
              .flatMap(schema -> Stream.ofNullable(schema.findField(column.fieldId())))
              .reduce(column, Definitions::asWideAs));
    }
    for (NestedField later : table.schema().columns()) {
      int id = later.fieldId();
      if (earlier.findField(id) == null && (wasPartitionedBy(table, id) || isSortedBy(table, id))) {
        String name = later.name();
        while (find(columns, name).isPresent()) {
          name += "_" + id;
        }
        columns.add(NestedField.from(later).withName(name).build());
      }
    }
    return new Schema(columns);
  }

  private static NestedField asWideAs(NestedField column, NestedField other) {
    boolean widens =
        other.type().isPrimitiveType()
            && TypeUtil.isPromotionAllowed(column.type(), other.type().asPrimitiveType());
    return NestedField.from(column)
        .ofType(widens ? other.type() : column.type())
        .isOptional(column.isOptional() || other.isOptional())
        .build();
  }

  private static void repartition(Draft draft, PartitionSpec wanted) {
    List<PartitionField> old = draft.current().spec().fields();
    UpdatePartitionSpec update = draft.table().updateSpec();
    old.stream()
        .filter(field -> lacks(wanted.fields(), field))
        .forEach(field -> update.removeField(field.name()));
    for (PartitionField field : wanted.fields()) {
      if (lacks(old, field)) {
        String column = wanted.schema().findColumnName(field.sourceId());
        update.addField(
            Layouts.needsOwnName(column, wanted.schema()) ? field.name() : null,
            Expressions.transform(column, field.transform()));
      }
    }
    update.commit();
  }

  private static boolean lacks(List<PartitionField> fields, PartitionField field) {
    return fields.stream()
        .noneMatch(
            each ->
                each.sourceId() == field.sourceId()
                    && each.transform().toString().equals(field.transform().toString()));
  }

  /** Other engines can't read the manifests of a partitioning whose column has gone. */
  private static String droppable(TableMetadata table, String name) {
    NestedField column = column(table.schema(), name);
    int id = column.fieldId();
    require(table.schema().columns().size() > 1, "a table needs a column");
    require(!wasPartitionedBy(table, id), "it is or was partitioned by " + name);
    require(!isSortedBy(table, id), "it is sorted by " + name);
    return column.name();
  }

  private static boolean wasPartitionedBy(TableMetadata table, int columnId) {
    return table.specs().stream()
        .flatMap(spec -> spec.fields().stream())
        .anyMatch(field -> field.sourceId() == columnId);
  }

  private static boolean isSortedBy(TableMetadata table, int columnId) {
    return table.sortOrder().fields().stream().anyMatch(field -> field.sourceId() == columnId);
  }

  static NestedField column(Schema schema, String name) {
    return find(schema.columns(), name)
        .orElseThrow(() -> new IllegalArgumentException("it has no column " + name));
  }

  private static Optional<NestedField> find(List<NestedField> columns, String name) {
    return columns.stream().filter(each -> each.name().equalsIgnoreCase(name)).findFirst();
  }

  private static void requireFree(List<NestedField> columns, String name) {
    require(
        !name.isEmpty() && Table.ROW_ID.find(name) < 0, "a column can't be named '" + name + "'");
    require(find(columns, name).isEmpty(), "it would have two columns named " + name);
  }

  /**
   * Iceberg lets a column share its name only with the partition field that holds its own values.
   */
  private static void requireNoPartitionField(TableMetadata table, String name, int columnId) {
    require(
        table.specs().stream()
            .flatMap(spec -> spec.fields().stream())
            .filter(field -> field.name().equals(name))
            .allMatch(field -> field.sourceId() == columnId && field.transform().isIdentity()),
        name
            + " is the name of one of its partition fields, which keep their first names. Choose"
            + " another");
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }
}
