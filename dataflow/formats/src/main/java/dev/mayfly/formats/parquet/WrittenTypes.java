package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.plan.StoredField;
import java.math.BigInteger;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;
import org.jspecify.annotations.Nullable;

/** Describes a column, or a part of one, for the schema of a file that is being written. */
final class WrittenTypes {
  private WrittenTypes() {}

  /** A table's column has a field. */
  static SchemaElement of(Column column, @Nullable StoredField field) {
    SchemaElement element = of(column);
    if (field != null) {
      element.setField_id(field.id());
      if (element.isSetType_length() && element.isSetPrecision()) {
        // Iceberg wants the fewest bytes that hold the precision and a sign.
        element.setType_length(
            BigInteger.TEN.pow(element.getPrecision()).bitLength() / Byte.SIZE + 1);
      }
    }
    return element;
  }

  private static SchemaElement of(Column column) {
    SchemaElement element = new SchemaElement(column.name());
    int precision = column.type().precision();
    int scale = column.type().scale();
    return switch (column.type().kind()) {
      case ROW -> element.setNum_children(column.type().fields().size());
      case ARRAY ->
          element
              .setNum_children(1)
              .setConverted_type(ConvertedType.LIST)
              .setLogicalType(LogicalType.LIST(new ListType()));
      case MAP ->
          element
              .setNum_children(1)
              .setConverted_type(ConvertedType.MAP)
              .setLogicalType(LogicalType.MAP(new MapType()));
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case TINYINT ->
          element
              .setType(Type.INT32)
              .setConverted_type(ConvertedType.INT_8)
              .setLogicalType(LogicalType.INTEGER(new IntType((byte) Byte.SIZE, true)));
      case SMALLINT ->
          element
              .setType(Type.INT32)
              .setConverted_type(ConvertedType.INT_16)
              .setLogicalType(LogicalType.INTEGER(new IntType((byte) Short.SIZE, true)));
      case REAL -> element.setType(Type.FLOAT);
      case VARBINARY -> element.setType(Type.BYTE_ARRAY);
      case UUID ->
          element
              .setType(Type.FIXED_LEN_BYTE_ARRAY)
              .setType_length(2 * Long.BYTES)
              .setLogicalType(LogicalType.UUID(new UUIDType()));
      case TIME ->
          element
              .setType(Type.INT64)
              .setLogicalType(
                  LogicalType.TIME(new TimeType(false, TimeUnit.MICROS(new MicroSeconds()))));
      case INTEGER -> element.setType(Type.INT32);
      case BIGINT, INTERVAL -> element.setType(Type.INT64);
      case DOUBLE -> element.setType(Type.DOUBLE);
      case DECIMAL ->
          (precision <= Decimals.LONG_DIGITS
                  ? element.setType(precision <= 9 ? Type.INT32 : Type.INT64)
                  : element
                      .setType(Type.FIXED_LEN_BYTE_ARRAY)
                      .setType_length(ColumnWriter.WIDE_DECIMAL_BYTES))
              .setConverted_type(ConvertedType.DECIMAL)
              .setPrecision(precision)
              .setScale(scale)
              .setLogicalType(LogicalType.DECIMAL(new DecimalType(scale, precision)));
      case VARCHAR, JSON ->
          element
              .setType(Type.BYTE_ARRAY)
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case DATE ->
          element
              .setType(Type.INT32)
              .setConverted_type(ConvertedType.DATE)
              .setLogicalType(LogicalType.DATE(new DateType()));
      case TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE ->
          element
              .setType(Type.INT64)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(
                          column.type().isZoned(), TimeUnit.MICROS(new MicroSeconds()))));
    };
  }
}
