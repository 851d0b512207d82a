package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.ColumnNames;
import java.util.List;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The functions of the bits and the digits of a BIGINT. */
final class WholeNumbers {
  private static final List<Type> TWO = List.of(BIGINT, BIGINT);

  private WholeNumbers() {}

  static @Nullable Definition find(String name) {
    return switch (name) {
      case "bitwise_and" -> binary((left, right) -> left & right);
      case "bitwise_or" -> binary((left, right) -> left | right);
      case "bitwise_xor" -> binary((left, right) -> left ^ right);
      case "bitwise_not" ->
          Definition.of(
              BIGINT, List.of(BIGINT), (in, row, out) -> out.appendLong(~in[0].getLong(row)));
      case "bit_count" -> binary(WholeNumbers::bitCount).failing();
      case "shift left" -> binary((value, by) -> shiftsAll(by) ? 0 : value << by).failing();
      case "shift right" -> binary((value, by) -> shiftsAll(by) ? 0 : value >>> by).failing();
      case "shift right with sign" ->
          binary((value, by) -> value >> (shiftsAll(by) ? Long.SIZE - 1 : by)).failing();
      case "signed low bits" -> binary(WholeNumbers::signedLowBits);
      case "to_base" ->
          Definition.of(
                  VARCHAR,
                  TWO,
                  (in, row, out) ->
                      out.appendString(
                          Long.toString(in[0].getLong(row), radix(in[1].getLong(row)))))
              .failing();
      case "from_base" ->
          Definition.of(BIGINT, List.of(VARCHAR, BIGINT), WholeNumbers::fromBase).failing();
      default -> null;
    };
  }

  private static Definition binary(LongBinaryOperator function) {
    return Definition.of(
        BIGINT,
        TWO,
        (in, row, out) ->
            out.appendLong(function.applyAsLong(in[0].getLong(row), in[1].getLong(row))));
  }

  private static boolean shiftsAll(long distance) {
    if (distance < 0) {
      throw new UnsupportedValueException("A shift by a negative number is not supported");
    }
    return distance >= Long.SIZE;
  }

  private static long signedLowBits(long value, long bits) {
    return value << (Long.SIZE - bits) >> (Long.SIZE - bits);
  }

  private static long bitCount(long value, long bits) {
    if (bits < 2 || bits > Long.SIZE || signedLowBits(value, bits) != value) {
      throw new ArithmeticException(
          "%d is no number of %d bits, of which there may be 2 to 64".formatted(value, bits));
    }
    return Long.bitCount(value << (Long.SIZE - bits));
  }

  private static int radix(long radix) {
    if (radix < Character.MIN_RADIX || radix > Character.MAX_RADIX) {
      throw new ArithmeticException("A radix must be from 2 to 36, not " + radix);
    }
    return (int) radix;
  }

  private static void fromBase(Vector[] in, int row, Vector out) {
    int radix = radix(in[1].getLong(row));
    try {
      out.appendLong(Long.parseLong(in[0].getString(row), radix));
    } catch (NumberFormatException e) {
      throw new ArithmeticException(
          ColumnNames.quote(in[0].getString(row)) + " is no BIGINT in base " + radix);
    }
  }
}
