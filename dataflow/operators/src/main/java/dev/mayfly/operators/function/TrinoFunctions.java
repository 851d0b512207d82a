package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.BOOLEAN;
import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The functions for which Trino's answer can't be spelled with the engine's others. */
public final class TrinoFunctions {
  private static final List<Type> TWO_TEXTS = List.of(VARCHAR, VARCHAR);

  private TrinoFunctions() {}

  /** The function of that name, which starts with {@code trino} and a space, or null. */
  public static @Nullable Definition find(String name) {
    String[] words = name.split(" ", 3);
    return switch (words[1]) {
      case "sqrt" -> MathFunctions.total(StrictMath::sqrt);
      case "ln" -> MathFunctions.total(StrictMath::log);
      case "log10" -> MathFunctions.total(StrictMath::log10);
      case "asin" -> MathFunctions.total(StrictMath::asin);
      case "acos" -> MathFunctions.total(StrictMath::acos);
      case "sign" -> MathFunctions.total(Math::signum);
      case "truncate" ->
          MathFunctions.total(value -> Math.signum(value) * Math.floor(Math.abs(value)));
      case "/" -> ofDoubles((left, right) -> left / right);
      case "%" -> ofDoubles((left, right) -> left % right);
      case "round" -> ofDoubles(TrinoFunctions::round);
      case "<" ->
          Definition.of(
              BOOLEAN,
              List.of(DOUBLE, DOUBLE),
              (in, row, out) ->
                  out.appendLong(in[0].getDouble(row) < in[1].getDouble(row) ? 1 : 0));
      case "<=" ->
          Definition.of(
              BOOLEAN,
              List.of(DOUBLE, DOUBLE),
              (in, row, out) ->
                  out.appendLong(in[0].getDouble(row) <= in[1].getDouble(row) ? 1 : 0));
      case "months" ->
          Definition.of(
              BIGINT,
              List.of(BIGINT, BIGINT),
              (in, row, out) ->
                  out.appendLong(
                      wholeMonths(1000 * in[0].getLong(row), 1000 * in[1].getLong(row))));
      case "text" ->
          Definition.of(
              VARCHAR,
              List.of(DOUBLE),
              (in, row, out) -> out.appendString(text(in[0].getDouble(row))));
      case "castable" -> TrinoSpellings.of(Type.Kind.valueOf(words[2]), false);
      case "castable_or_null" -> TrinoSpellings.of(Type.Kind.valueOf(words[2]), true);
      case "regexp_like" -> Definition.of(BOOLEAN, TWO_TEXTS, new JoniRegex()::matches).failing();
      case "regexp_extract" ->
          Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR, BIGINT), new JoniRegex()::extract)
              .lastIsOptional()
              .failing();
      case "regexp_replace" ->
          Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR, VARCHAR), new JoniRegex()::replace)
              .lastIsOptional()
              .failing();
      case "url" -> TrinoUrls.find(words[2]);
      case "json_extract_scalar" ->
          Definition.of(VARCHAR, TWO_TEXTS, new StrictJson()::scalar).failing();
      case "require" ->
          Definition.of(BOOLEAN, List.of(BOOLEAN, VARCHAR), TrinoFunctions::require).failing();
      default -> null;
    };
  }

  private static Definition ofDoubles(DoubleBinaryOperator function) {
    return Definition.of(
        DOUBLE,
        List.of(DOUBLE, DOUBLE),
        (in, row, out) ->
            out.appendDouble(function.applyAsDouble(in[0].getDouble(row), in[1].getDouble(row))));
  }

  /** Scales in binary, so 1.005 becomes 1.0, and rounds a half away from zero. */
  private static double round(double value, double digits) {
    double factor = StrictMath.pow(10, digits);
    double scaled = Math.abs(value) * factor;
    if (!Double.isFinite(scaled)) {
      return value;
    }
    double whole = scaled < 0x1p63 ? (double) Math.round(scaled) : scaled;
    return (value < 0 ? -whole : whole) / factor;
  }

  /** A month from January 31 is complete on February's last day. */
  private static long wholeMonths(long start, long end) {
    if (end < start) {
      return -wholeMonths(/* start= */ end, /* end= */ start);
    }
    long months = TimeUnits.MONTH.period(end) - TimeUnits.MONTH.period(start);
    return TimeUnits.MONTH.add(start, months) > end ? months - 1 : months;
  }

  /** The shortest digits that read back as the value, always with an exponent. */
  private static String text(double value) {
    if (!Double.isFinite(value) || value == 0) {
      return Double.toString(value).replace("0.0", "0E0");
    }
    BigDecimal exact = BigDecimal.valueOf(value).stripTrailingZeros();
    int exponent = exact.precision() - exact.scale() - 1;
    String digits = exact.movePointLeft(exponent).stripTrailingZeros().toPlainString();
    return digits + (exact.precision() == 1 ? ".0E" : "E") + exponent;
  }

  private static void require(Vector[] in, int row, Vector out) {
    if (in[0].getLong(row) == 0) {
      throw new ArithmeticException(in[1].getString(row));
    }
    out.appendLong(1);
  }
}
