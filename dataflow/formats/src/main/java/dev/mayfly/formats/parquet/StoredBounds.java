package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Type.Kind;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.RowFilter.Bounds;
import dev.mayfly.formats.parquet.StoredType.Meaning;
import dev.mayfly.formats.value.BadValueException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Reads a column chunk's statistics, as far as every writer can be trusted with them. */
final class StoredBounds {
  private StoredBounds() {}

  /**
   * Returns the bounds of a chunk's values as the declared column has them.
   *
   * @param typeOrder whether the footer says that the newer fields follow the type's own order
   */
  static Bounds of(
      SchemaElement element, ColumnMetaData chunk, Conversion conversion, boolean typeOrder) {
    Statistics statistics = chunk.getStatistics();
    Meaning meaning = StoredType.of(element).meaning();
    // Text that is parsed has another order than its values, and may stand for null.
    if (statistics == null
        || conversion.mismatch() != null
        || (meaning == Meaning.TEXT && !conversion.keepsText())) {
      return Bounds.UNKNOWN;
    }
    long nulls = statistics.isSetNull_count() ? statistics.getNull_count() : -1;
    Vector range = null;
    if (typeOrder && statistics.isSetMin_value() && statistics.isSetMax_value()) {
      range = range(element, conversion, statistics.getMin_value(), statistics.getMax_value());
    } else if (statistics.isSetMin()
        && statistics.isSetMax()
        && meaning != Meaning.TEXT
        && meaning != Meaning.UNSIGNED) {
      // The older fields were always compared as signed.
      range = range(element, conversion, statistics.getMin(), statistics.getMax());
    }
    return new Bounds(range, nulls != chunk.getNum_values(), nulls != 0);
  }

  private static @Nullable Vector range(
      SchemaElement element, Conversion conversion, byte[] least, byte[] most) {
    Vector range = new Vector(conversion.type());
    Type physical = element.getType();
    int width =
        switch (physical) {
          case BOOLEAN -> 1;
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          // INT96 has no order, and some writers compared wide decimals wrongly.
          case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 -> -1;
        };
    try {
      if (conversion.keepsText()) {
        conversion.appendBytes(least, 0, least.length, range);
        conversion.appendBytes(most, 0, most.length, range);
      } else if (least.length == width && most.length == width) {
        range.appendLong(number(least));
        range.appendLong(number(most));
        conversion.convertNumbers(range);
      } else {
        return null;
      }
    } catch (BadValueException | ArithmeticException e) {
      // A bound need not be one of the values. It may be text that is cut inside a character.
      return null;
    }
    if (physical == Type.FLOAT || physical == Type.DOUBLE) {
      if (range.type().kind() != Kind.DOUBLE || Double.isNaN(range.getDouble(0))) {
        return null;
      }
      // Statistics leave out NaN, which exceeds every number.
      range.setLong(1, Double.doubleToLongBits(Double.NaN));
    }
    return range;
  }

  private static long number(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return bytes.length == 1 ? in.get() : bytes.length == Long.BYTES ? in.getLong() : in.getInt();
  }
}
