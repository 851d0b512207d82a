package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.RowFilter.Bounds;
import dev.mayfly.formats.parquet.Footer.Field;
import dev.mayfly.formats.parquet.StoredType.Meaning;
import dev.mayfly.formats.value.BadValueException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Reads a column chunk's statistics, if they are consistent and its writer gets them right. */
final class StoredBounds {
  private StoredBounds() {}

  /** Returns the bounds of a chunk's values as the declared column has them. */
  static Bounds of(Field field, ColumnMetaData chunk, Conversion conversion, Footer footer) {
    SchemaElement element = field.element();
    Statistics statistics = chunk.getStatistics();
    Meaning meaning = StoredType.of(element).meaning();
    // Text that is parsed has another order than its values, and may stand for null.
    if (statistics == null
        || !KnownWriters.countsRightly(footer.writer(), element.getType())
        || !isNullCountPossible(field, chunk)
        || conversion.mismatch() != null
        || (meaning == Meaning.TEXT && !conversion.keepsText())) {
      return Bounds.UNKNOWN;
    }
    Vector range = null;
    if (footer.hasTypeOrder(field) && statistics.isSetMin_value() && statistics.isSetMax_value()) {
      range = range(element, conversion, statistics.getMin_value(), statistics.getMax_value());
    } else if (statistics.isSetMin()
        && statistics.isSetMax()
        && meaning != Meaning.TEXT
        && meaning != Meaning.UNSIGNED) {
      // The older fields were always compared as signed.
      range = range(element, conversion, statistics.getMin(), statistics.getMax());
    }
    if (range != null && isReversed(range)) {
      return Bounds.UNKNOWN;
    }
    if (range != null && (element.getType() == Type.FLOAT || element.getType() == Type.DOUBLE)) {
      // Statistics leave out NaN, which exceeds every number.
      range.setLong(1, Double.doubleToLongBits(Double.NaN));
    }
    boolean mayHaveNulls = !statistics.isSetNull_count() || statistics.getNull_count() > 0;
    return new Bounds(range, !saysOnlyNulls(field, chunk), mayHaveNulls);
  }

  /** Whether a chunk's statistics count every row as null, and nothing else in them denies it. */
  static boolean saysOnlyNulls(Field field, ColumnMetaData chunk) {
    return chunk.isSetStatistics()
        && chunk.getStatistics().getNull_count() == chunk.getNum_values()
        && isNullCountPossible(field, chunk);
  }

  private static boolean isNullCountPossible(Field field, ColumnMetaData chunk) {
    Statistics statistics = chunk.getStatistics();
    boolean namesAValue = statistics.isSetMax_value() || statistics.isSetMax();
    long most = field.definition() == 0 ? 0 : chunk.getNum_values() - (namesAValue ? 1 : 0);
    return statistics.getNull_count() >= 0 && statistics.getNull_count() <= most;
  }

  private static boolean isReversed(Vector range) {
    if (range.isText()) {
      int[] at = range.offsets();
      return Arrays.compareUnsigned(range.bytes(), at[0], at[1], range.bytes(), at[1], at[2]) > 0;
    }
    return range.type().isFloating()
        ? range.getDouble(0) > range.getDouble(1)
        : range.getDecimal(0).compareTo(range.getDecimal(1)) > 0;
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
      } else if (least.length == width
          && most.length == width
          && conversion.keepsOrderAt(number(least))
          && conversion.keepsOrderAt(number(most))) {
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
    boolean floating = physical == Type.FLOAT || physical == Type.DOUBLE;
    return floating && (!range.type().isFloating() || Double.isNaN(range.getDouble(0)))
        ? null
        : range;
  }

  private static long number(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return bytes.length == 1 ? in.get() : bytes.length == Long.BYTES ? in.getLong() : in.getInt();
  }
}
