package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.ValueParser;
import dev.mayfly.operators.nested.NestedCasts;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;

/** Conversions between types. */
public final class Casts {
  static final long MICROS_PER_DAY = 86_400_000_000L;

  /** Far beyond any type's range, and small enough that rounding such a number is quick. */
  private static final int MAX_EXPONENT = 1000;

  private Casts() {}

  /** Returns the code for a cast, or throws {@link IllegalArgumentException} if there is none. */
  public static ScalarFunction bind(Type from, Type to) {
    ScalarFunction byRow = ScalarFunction.strict(ofRow(from, to));
    return (arguments, rows, result) -> {
      if (LongCasts.apply(arguments[0], rows, result)) {
        ScalarFunction.propagateNulls(arguments, rows, result);
      } else {
        result.clear();
        byRow.apply(arguments, rows, result);
      }
    };
  }

  /** Like {@link #bind}, for one value that is not null. */
  public static ScalarFunction.OfRow ofRow(Type from, Type to) {
    if (from.equals(to)) {
      return (in, row, out) -> out.appendFrom(in[0], row);
    } else if (from.isNested() || to.isNested()) {
      return NestedCasts.ofRow(from, to);
    } else if (to.equals(Type.VARCHAR)) {
      return (in, row, out) -> out.appendString(format(in[0], row));
    } else if (from.equals(Type.VARCHAR)) {
      return to.isNumeric()
          ? (in, row, out) -> parseNumber(in[0].getString(row), out)
          : asInFiles(to);
    } else if ((from.isExact() || from.equals(Type.BOOLEAN)) && to.isNumeric()) {
      return (in, row, out) -> fromExact(in[0], row, out);
    } else if (from.equals(Type.DOUBLE) && to.isExact()) {
      return (in, row, out) -> fromDouble(in[0].getDouble(row), out);
    } else if (from.isIntegral() && to.equals(Type.BOOLEAN)) {
      return (in, row, out) -> out.appendLong(in[0].getLong(row) == 0 ? 0 : 1);
    } else if (from.equals(Type.DATE) && to.equals(Type.TIMESTAMP)) {
      return (in, row, out) ->
          out.appendLong(Math.multiplyExact(in[0].getLong(row), MICROS_PER_DAY));
    } else if (from.equals(Type.TIMESTAMP) && to.equals(Type.DATE)) {
      return (in, row, out) -> out.appendLong(Math.floorDiv(in[0].getLong(row), MICROS_PER_DAY));
    }
    throw new IllegalArgumentException("Cannot cast " + from + " to " + to);
  }

  private static void fromExact(Vector in, int row, Vector out) {
    if (out.type().isExact()
        && in.highs() == null
        && in.type().scale() == out.type().scale()
        && Numbers.fits(in.getLong(row), out.type())) {
      out.appendLong(in.getLong(row));
    } else {
      Numbers.append(out, in.getDecimal(row));
    }
  }

  private static void fromDouble(double value, Vector out) {
    if (!Double.isFinite(value)) {
      throw Reason.NUMERIC_VALUE_OUT_OF_RANGE.because(value + " does not fit in " + out.type());
    }
    Numbers.append(
        out,
        out.type().isIntegral() ? new BigDecimal(Math.rint(value)) : BigDecimal.valueOf(value));
  }

  private static String format(Vector in, int row) {
    Object value = in.get(row);
    if (value instanceof BigDecimal decimal) {
      return decimal.toPlainString();
    }
    return value instanceof LocalDateTime time
        ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ')
        : String.valueOf(value);
  }

  /** Reads a flag or a time as a file's column would. A date is that of the timestamp. */
  private static ScalarFunction.OfRow asInFiles(Type to) {
    Vector read = new Vector(to.equals(Type.DATE) ? Type.TIMESTAMP : to);
    ValueParser parser =
        ValueParser.of(
            new Schema.Column("value", read.type()),
            TableOptions.parse(Map.of("excess_digits", "round")),
            true);
    ScalarFunction.OfRow finish = ofRow(read.type(), to);
    Vector[] argument = {read};
    return (in, row, out) -> {
      read.clear();
      try {
        parser.append(in[0].bytes(), in[0].offsets()[row], in[0].offsets()[row + 1], read);
      } catch (BadValueException e) {
        throw unreadable(in[0].getString(row), to);
      }
      if (read.isNull(0)) {
        throw unreadable(in[0].getString(row), to);
      }
      finish.apply(argument, 0, out);
    };
  }

  private static void parseNumber(String original, Vector out) {
    String text = original.strip();
    try {
      if (out.type().isExact()) {
        Numbers.append(out, parseExact(text));
      } else {
        out.appendDouble(parseDouble(text));
      }
    } catch (NumberFormatException e) {
      throw unreadable(original, out.type());
    }
  }

  private static ArithmeticException unreadable(String text, Type type) {
    return Reason.INVALID_CAST_ARGUMENT.because("Cannot cast '" + text + "' to " + type);
  }

  private static BigDecimal parseExact(String text) {
    BigDecimal value = new BigDecimal(text);
    if (Math.abs((long) value.scale()) > MAX_EXPONENT) {
      throw new NumberFormatException(text);
    }
    return value;
  }

  /** Java's parser would also take {@code 1d} and hexadecimal. */
  private static double parseDouble(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "inf", "infinity", "+inf", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> Math.copySign(new BigDecimal(text).doubleValue(), text.startsWith("-") ? -1 : 1);
    };
  }
}
