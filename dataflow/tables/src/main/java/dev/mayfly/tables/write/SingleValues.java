package dev.mayfly.tables.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Iceberg's binary form of one value. */
final class SingleValues {
  /** As many code points as Iceberg's own writers keep in a bound. */
  private static final int BOUND_CODE_POINTS = 16;

  private SingleValues() {}

  static byte[] of(Vector values, int row) {
    return switch (values.type().kind()) {
      case BOOLEAN -> littleEndian(values.getLong(row), 1);
      case INTEGER, DATE -> littleEndian(values.getLong(row), Integer.BYTES);
      case DECIMAL -> values.getDecimal(row).unscaledValue().toByteArray();
      case VARCHAR, VARBINARY, UUID -> values.getBytes(row);
      default -> littleEndian(values.getLong(row), Long.BYTES);
    };
  }

  static byte[] littleEndian(long value, int length) {
    byte[] bytes = new byte[length];
    for (int place = 0; place < length; place++) {
      bytes[place] = (byte) (value >> (place * Byte.SIZE));
    }
    return bytes;
  }

  /** The bound for one of a file's extremes, or null if none is short enough. */
  static byte @Nullable [] bound(Type type, byte @Nullable [] extreme, boolean upper) {
    // Iceberg's libraries disagree about the order of UUIDs.
    if (extreme == null || type.equals(Type.UUID)) {
      return null;
    }
    if (type.equals(Type.VARBINARY) && extreme.length > BOUND_CODE_POINTS) {
      byte[] start = Arrays.copyOf(extreme, BOUND_CODE_POINTS);
      return upper ? raised(start) : start;
    }
    if (type.equals(Type.VARCHAR)) {
      int end = endOfCodePoints(extreme, 0, extreme.length, BOUND_CODE_POINTS);
      return upper && end < extreme.length
          ? raised(new String(extreme, 0, end, UTF_8))
          : Arrays.copyOf(extreme, end);
    }
    if (type.kind() != Type.Kind.DECIMAL) {
      return extreme;
    }
    if (type.precision() > Decimals.LONG_DIGITS) {
      return new BigInteger(extreme).toByteArray();
    }
    ByteBuffer plain = ByteBuffer.wrap(extreme).order(ByteOrder.LITTLE_ENDIAN);
    return BigInteger.valueOf(extreme.length == Long.BYTES ? plain.getLong() : plain.getInt())
        .toByteArray();
  }

  /** Bytes that come after all that have this start, if there are any. */
  private static byte @Nullable [] raised(byte[] start) {
    for (int last = start.length - 1; last >= 0; last--) {
      if (++start[last] != 0) {
        return Arrays.copyOf(start, last + 1);
      }
    }
    return null;
  }

  /** Text that comes after all that has this start, if there is any. */
  private static byte @Nullable [] raised(String start) {
    int[] points = start.codePoints().toArray();
    for (int last = points.length - 1; last >= 0; last--) {
      if (points[last] < Character.MAX_CODE_POINT) {
        int next = points[last] + 1;
        points[last] = next == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : next;
        return new String(points, 0, last + 1).getBytes(UTF_8);
      }
    }
    return null;
  }

  /** Where the first {@code count} code points of some UTF-8 end. */
  static int endOfCodePoints(byte[] text, int from, int to, int count) {
    int started = 0;
    for (int at = from; at < to; at++) {
      if ((text[at] & 0xC0) != 0x80 && started++ == count) {
        return at;
      }
    }
    return to;
  }
}
