package dev.mayfly.tables.metadata;

import dev.mayfly.api.data.Binary;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.BadInputException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DateTimeUtil;

/** Converts between Mayfly's types and Iceberg's. */
public final class IcebergTypes {
  private IcebergTypes() {}

  /** Nested fields take their ids from a counter. */
  public static org.apache.iceberg.types.Type toIceberg(Type type, AtomicInteger ids) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case TINYINT, SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case VARCHAR -> Types.StringType.get();
      case REAL -> Types.FloatType.get();
      case VARBINARY -> Types.BinaryType.get();
      case UUID -> Types.UUIDType.get();
      case TIME -> Types.TimeType.get();
      case TIMESTAMP_WITH_TIME_ZONE -> Types.TimestampType.withZone();
      case JSON ->
          throw new IllegalArgumentException(
              "a table can't hold JSON; store its text, from json_format");
      case INTERVAL ->
          throw new IllegalArgumentException(
              "a table can't hold an INTERVAL; store its length, from to_milliseconds");
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case ARRAY -> Types.ListType.ofOptional(ids.incrementAndGet(), toIceberg(type.field(0), ids));
      case MAP ->
          Types.MapType.ofOptional(
              ids.incrementAndGet(),
              ids.incrementAndGet(),
              toIceberg(type.field(0), ids),
              toIceberg(type.field(1), ids));
      case ROW -> structOf(type, ids);
    };
  }

  /** The type in which a table holds values of this one. Iceberg has fewer. */
  public static Type asStored(Type type) {
    return toMayfly(toIceberg(type, new AtomicInteger()));
  }

  private static Types.StructType structOf(Type row, AtomicInteger ids) {
    List<NestedField> fields = new ArrayList<>();
    for (Schema.Column field : row.fields()) {
      if (field.name().isEmpty()) {
        throw new IllegalArgumentException("every field of " + row + " needs a name");
      }
      fields.add(
          NestedField.optional(ids.incrementAndGet(), field.name(), toIceberg(field.type(), ids)));
    }
    return Types.StructType.of(fields);
  }

  public static Type toMayfly(org.apache.iceberg.types.Type type) {
    return switch (type) {
      case Types.BooleanType _ -> Type.BOOLEAN;
      case Types.IntegerType _ -> Type.INTEGER;
      case Types.LongType _ -> Type.BIGINT;
      case Types.DoubleType _ -> Type.DOUBLE;
      case Types.DecimalType decimal -> Type.decimal(decimal.precision(), decimal.scale());
      case Types.StringType _ -> Type.VARCHAR;
      case Types.DateType _ -> Type.DATE;
      case Types.TimestampType time ->
          time.shouldAdjustToUTC() ? Type.TIMESTAMP_WITH_TIME_ZONE : Type.TIMESTAMP;
      case Types.TimeType _ -> Type.TIME;
      case Types.FloatType _ -> Type.REAL;
      case Types.UUIDType _ -> Type.UUID;
      case Types.BinaryType _, Types.FixedType _ -> Type.VARBINARY;
      case Types.ListType list -> Type.array(toMayfly(list.elementType()));
      case Types.MapType map -> Type.map(toMayfly(map.keyType()), toMayfly(map.valueType()));
      case Types.StructType row -> Type.row(schemaOf(row.fields()).columns());
      default -> throw new BadInputException("Mayfly can't read Iceberg's type " + type + ".");
    };
  }

  /** One of the library's values, as a {@link Row} holds it. */
  public static Object boxed(org.apache.iceberg.types.Type type, Object value) {
    return switch (type.typeId()) {
      case DATE -> DateTimeUtil.dateFromDays((Integer) value);
      case TIMESTAMP ->
          toMayfly(type).isZoned()
              ? DateTimeUtil.timestamptzFromMicros((Long) value).toZonedDateTime()
              : DateTimeUtil.timestampFromMicros((Long) value);
      case TIME -> DateTimeUtil.timeFromMicros((Long) value);
      case BINARY, FIXED ->
          Binary.of(
              value instanceof byte[] bytes ? bytes : ByteBuffers.toByteArray((ByteBuffer) value));
      case FLOAT -> ((Number) value).floatValue();
      case DOUBLE -> ((Number) value).doubleValue();
      case STRING -> value.toString();
      default -> value;
    };
  }

  public static Schema schemaOf(List<NestedField> columns) {
    return new Schema(
        columns.stream()
            .map(each -> new Schema.Column(each.name(), toMayfly(each.type())))
            .toList());
  }

  public static List<StoredField> fieldsOf(List<NestedField> columns) {
    return columns.stream().map(IcebergTypes::fieldOf).toList();
  }

  private static StoredField fieldOf(NestedField field) {
    List<NestedField> parts =
        field.type().isNestedType() ? field.type().asNestedType().fields() : List.of();
    return new StoredField(field.fieldId(), field.isRequired(), fieldsOf(parts));
  }
}
