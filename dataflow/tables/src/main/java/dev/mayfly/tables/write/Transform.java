package dev.mayfly.tables.write;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Times;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * One of Iceberg's partition transforms, of one column.
 *
 * @param width the number of buckets, or what to truncate to
 */
public record Transform(Kind kind, int column, int width) implements Serializable {
  /** Named as in Iceberg's specification. */
  public enum Kind {
    IDENTITY,
    YEAR,
    MONTH,
    DAY,
    HOUR,
    BUCKET,
    TRUNCATE,
    VOID
  }

  private static final int FIRST_YEAR = 1970;
  private static final long MICROS_PER_HOUR = 3600 * Times.MICROS_PER_SECOND;

  /**
   * The type of its values. A double is held as its bits, since the two zeros are two partitions.
   */
  Type resultType(Type source) {
    if (kind != Kind.IDENTITY && kind != Kind.TRUNCATE) {
      return Type.INTEGER;
    }
    return source.equals(Type.DOUBLE)
        ? Type.BIGINT
        : source.equals(Type.REAL) ? Type.INTEGER : source.isZoned() ? Type.TIMESTAMP : source;
  }

  /**
   * Appends one row's partition value.
   *
   * @throws ArithmeticException if that is outside its type
   */
  void append(Vector in, int row, Vector out) {
    if (in.isNull(row)) {
      out.appendNull();
      return;
    }
    switch (kind) {
      case IDENTITY -> copy(in, row, out);
      case YEAR -> out.appendLong(LocalDate.ofEpochDay(day(in, row)).getYear() - FIRST_YEAR);
      case MONTH -> {
        LocalDate date = LocalDate.ofEpochDay(day(in, row));
        out.appendLong(12L * (date.getYear() - FIRST_YEAR) + date.getMonthValue() - 1);
      }
      case DAY -> out.appendLong(day(in, row));
      case HOUR -> out.appendLong(fitting(Math.floorDiv(in.getLong(row), MICROS_PER_HOUR)));
      case BUCKET -> out.appendLong((hash(in, row) & Integer.MAX_VALUE) % width);
      case TRUNCATE -> truncate(in, row, out);
      case VOID -> out.appendNull();
    }
  }

  private static void copy(Vector in, int row, Vector out) {
    if (in.type().equals(Type.DOUBLE)) {
      out.appendLong(Double.doubleToLongBits(in.getDouble(row)));
    } else if (in.type().equals(Type.REAL)) {
      out.appendLong(Float.floatToIntBits((float) in.getDouble(row)));
    } else if (in.type().isZoned()) {
      out.appendLong(in.getLong(row));
    } else {
      out.appendFrom(in, row);
    }
  }

  /** Throws unless it fits an INTEGER. */
  private static long fitting(long value) {
    return Math.toIntExact(value);
  }

  private static long day(Vector in, int row) {
    return in.type().equals(Type.DATE)
        ? in.getLong(row)
        : Math.floorDiv(in.getLong(row), Times.MICROS_PER_DAY);
  }

  private static int hash(Vector in, int row) {
    boolean asLong = !in.isText() && in.type().kind() != Type.Kind.DECIMAL;
    return MurmurHash3.hash32x86(
        asLong ? SingleValues.littleEndian(in.getLong(row), Long.BYTES) : SingleValues.of(in, row));
  }

  private void truncate(Vector in, int row, Vector out) {
    if (in.type().equals(Type.VARBINARY)) {
      int from = in.offsets()[row];
      out.appendUtf8(in.bytes(), from, Math.min(width, in.offsets()[row + 1] - from));
    } else if (in.isText()) {
      int from = in.offsets()[row];
      out.appendUtf8(
          in.bytes(),
          from,
          SingleValues.endOfCodePoints(in.bytes(), from, in.offsets()[row + 1], width) - from);
    } else if (in.type().isIntegral()) {
      long floor = Math.subtractExact(in.getLong(row), Math.floorMod(in.getLong(row), width));
      out.appendLong(in.type().equals(Type.INTEGER) ? fitting(floor) : floor);
    } else {
      BigInteger unscaled = in.getDecimal(row).unscaledValue();
      BigInteger floor = unscaled.subtract(unscaled.mod(BigInteger.valueOf(width)));
      out.appendDecimal(new BigDecimal(floor, in.type().scale()));
    }
  }
}
