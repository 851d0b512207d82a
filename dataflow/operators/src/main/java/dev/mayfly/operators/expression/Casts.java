package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.Times;
import dev.mayfly.formats.value.ValueParser;
import dev.mayfly.operators.nested.NestedCasts;
import java.math.BigDecimal;
import java.time.temporal.TemporalAccessor;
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
    return ofRow(from, to, 0);
  }

  /** The same for a call's first operand, in the zone that a second one gives. */
  public static ScalarFunction.OfRow ofRow(Expr.Call call) {
    return ofRow(call.arguments().getFirst().type(), call.type(), zoneOf(call));
  }

  /** The key that is a call's last operand, or else that of UTC. */
  static int zoneOf(Expr.Call call) {
    return call.arguments().size() > 1
            && call.arguments().getLast() instanceof Expr.Literal last
            && last.value() instanceof Integer key
        ? key
        : 0;
  }

  /** The same, with the key of the zone that is given to times that have none. */
  static ScalarFunction.OfRow ofRow(Type from, Type to, int zone) {
    if (from.equals(to)
        || (to.equals(Type.VARBINARY) && (from.equals(Type.VARCHAR) || from.equals(Type.UUID)))) {
      return (in, row, out) -> out.appendFrom(in[0], row);
    } else if (from.equals(Type.VARCHAR)
        && (to.isNested() || to.kind() == Type.Kind.TIMESTAMP)
        && !withAllDigits(to).equals(to)) {
      return readThenRound(to, zone);
    } else if (from.isNested() || to.isNested()) {
      return NestedCasts.ofRow(from, to, (member, target) -> ofRow(member, target, zone));
    } else if (TimeCasts.exists(from, to)) {
      return TimeCasts.ofRow(from, to, zone);
    } else if (from.equals(Type.VARCHAR) && (to.isZoned() || to.kind() == Type.Kind.TIME)) {
      return TimeCasts.fromText(to, zone);
    } else if (from.equals(Type.VARBINARY) && to.equals(Type.UUID)) {
      return Casts::toUuid;
    } else if (from.equals(Type.VARBINARY) && to.equals(Type.VARCHAR)) {
      throw new IllegalArgumentException(
          "Cannot cast VARBINARY to VARCHAR; use from_utf8, to_hex or to_base64");
    } else if (from.isFloating() && to.isFloating()) {
      return (in, row, out) -> out.appendDouble((float) in[0].getDouble(row));
    } else if (to.equals(Type.VARCHAR)) {
      return (in, row, out) -> out.appendString(format(in[0], row));
    } else if (from.equals(Type.VARCHAR)) {
      return to.isNumeric() ? toNumber(to) : asInFiles(to);
    } else if ((from.isExact() || from.equals(Type.BOOLEAN)) && to.isNumeric()) {
      return (in, row, out) -> fromExact(in[0], row, out);
    } else if (from.isFloating() && to.isExact()) {
      return (in, row, out) -> fromFloating(in[0], row, out);
    } else if (from.isIntegral() && to.equals(Type.BOOLEAN)) {
      return (in, row, out) -> out.appendLong(in[0].getLong(row) == 0 ? 0 : 1);
    }
    throw new IllegalArgumentException("Cannot cast " + from + " to " + to);
  }

  /** Such text is read as in files, whose times have all their digits. */
  private static ScalarFunction.OfRow readThenRound(Type to, int zone) {
    Vector[] read = {new Vector(withAllDigits(to))};
    ScalarFunction.OfRow reading = ofRow(Type.VARCHAR, read[0].type(), zone);
    ScalarFunction.OfRow rounding = ofRow(read[0].type(), to, zone);
    return (in, row, out) -> {
      read[0].clear();
      reading.apply(in, row, read[0]);
      if (read[0].isNull(0)) {
        out.appendNull();
      } else {
        rounding.apply(read, 0, out);
      }
    };
  }

  private static Type withAllDigits(Type type) {
    if (type.isNested()) {
      return type.withFieldTypes(
          type.fields().stream().map(field -> withAllDigits(field.type())).toList());
    }
    return type.kind().hasSeconds() ? type.withPrecision(Type.MAX_TIME_PRECISION) : type;
  }

  private static void toUuid(Vector[] in, int row, Vector out) {
    byte[] bytes = in[0].getBytes(row);
    if (bytes.length != 2 * Long.BYTES) {
      throw unreadable(bytes.length + " bytes", Type.UUID);
    }
    out.appendBytes(bytes);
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

  private static void fromFloating(Vector in, int row, Vector out) {
    double value = in.getDouble(row);
    if (!Double.isFinite(value)) {
      throw Reason.NUMERIC_VALUE_OUT_OF_RANGE.because(value + " does not fit in " + out.type());
    }
    Type to = out.type();
    double near = to.isIntegral() ? Math.rint(value) : value;
    // The digits of a REAL are not those of the double that holds it.
    long unscaled =
        to.isIntegral() || in.type().equals(Type.DOUBLE)
            ? Numbers.roundQuickly(near, to.scale())
            : Numbers.UNSURE;
    if (unscaled != Numbers.UNSURE && Numbers.fits(unscaled, to)) {
      out.appendLong(unscaled);
    } else {
      Numbers.append(out, to.isIntegral() ? new BigDecimal(near) : new BigDecimal(format(in, row)));
    }
  }

  private static String format(Vector in, int row) {
    Object value = in.get(row);
    if (value instanceof BigDecimal decimal) {
      return decimal.toPlainString();
    } else if (in.type().equals(Type.INTERVAL)) {
      return Times.spellInterval(in.getLong(row));
    }
    return value instanceof TemporalAccessor time && in.type().kind().hasSeconds()
        ? TimeCasts.format(time)
        : String.valueOf(value);
  }

  /** Reads a flag or a time as a file's column would. A date is that of the timestamp. */
  private static ScalarFunction.OfRow asInFiles(Type to) {
    Vector read = new Vector(to.equals(Type.DATE) ? Type.TIMESTAMP : to);
    ValueParser parser = parserOf(read.type());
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

  /** Plain digits are read from their bytes, as in a file. */
  private static ScalarFunction.OfRow toNumber(Type to) {
    ValueParser parser = parserOf(to);
    return (in, row, out) -> {
      int[] offsets = in[0].offsets();
      if (!parser.appendUsual(in[0].bytes(), offsets[row], offsets[row + 1], out)) {
        parseNumber(in[0].getString(row), out);
      }
    };
  }

  private static ValueParser parserOf(Type type) {
    return ValueParser.of(
        new Schema.Column("value", type),
        TableOptions.parse(Map.of("excess_digits", "round")),
        true);
  }

  private static void parseNumber(String original, Vector out) {
    String text = original.strip();
    try {
      if (out.type().isExact()) {
        Numbers.append(out, parseExact(text));
      } else {
        out.appendDouble(parseFloating(text, out.type()));
      }
    } catch (NumberFormatException e) {
      throw unreadable(original, out.type());
    }
  }

  static ArithmeticException unreadable(String text, Type type) {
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
  private static double parseFloating(String text, Type type) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "inf", "infinity", "+inf", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default ->
          Math.copySign(
              type.equals(Type.REAL)
                  ? new BigDecimal(text).floatValue()
                  : new BigDecimal(text).doubleValue(),
              text.startsWith("-") ? -1 : 1);
    };
  }
}
