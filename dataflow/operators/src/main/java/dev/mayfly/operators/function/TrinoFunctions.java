package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BOOLEAN;
import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.ScalarFunction;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The functions for which Trino's answer can't be spelled with the engine's others. */
public final class TrinoFunctions {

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
      case "text" ->
          Definition.of(
              VARCHAR,
              List.of(DOUBLE),
              (in, row, out) -> out.appendString(text(in[0].getDouble(row))));
      case "castable" -> TrinoSpellings.of(Type.Kind.valueOf(words[2]), false);
      case "castable_or_null" -> TrinoSpellings.of(Type.Kind.valueOf(words[2]), true);
      case "sinh" -> MathFunctions.total(StrictMath::sinh);
      case "cosh" -> MathFunctions.total(StrictMath::cosh);
      case "tanh" -> MathFunctions.total(StrictMath::tanh);
      case "atan2" -> ofDoubles(StrictMath::atan2);
      case "url" -> TrinoUrls.find(words[2]);
      case "json" -> StrictJson.find(words[2]);
      case "json_path" -> SqlJson.named(words[2]);
      case "interval" -> Intervals.named(words[2]);
      case "json_scalar" -> JsonCasts.scalarFor(words[2]);
      case "require" ->
          Definition.of(BOOLEAN, List.of(BOOLEAN, VARCHAR), TrinoFunctions::require).failing();
      default -> inFamilies(name.substring(name.indexOf(' ') + 1));
    };
  }

  private static @Nullable Definition inFamilies(String name) {
    Definition found = JoniRegex.find(name);
    found = found != null ? found : Characters.find(name);
    found = found != null ? found : WholeNumbers.find(name);
    found = found != null ? found : Statistics.find(name);
    return found != null ? found : Formats.find(name);
  }

  /** The function must not fail, since it also sees the zeros that nulls hold. */
  static Definition ofDoubles(DoubleBinaryOperator function) {
    return Definition.ofVectors(
        DOUBLE,
        List.of(DOUBLE, DOUBLE),
        (in, rows, out) -> {
          out.resize(rows);
          long[] bits = out.longs();
          for (int row = 0; row < rows; row++) {
            bits[row] =
                Double.doubleToLongBits(
                    function.applyAsDouble(in[0].getDouble(row), in[1].getDouble(row)));
          }
          ScalarFunction.propagateNulls(in, rows, out);
        });
  }

  /** Scales in binary, so 1.005 becomes 1.0, and rounds a half away from zero. */
  private static double round(double value, double digits) {
    double factor =
        digits >= 0 && digits <= Decimals.LONG_DIGITS
            ? (double) Decimals.powerOfTen((int) digits)
            : StrictMath.pow(10, digits);
    double scaled = Math.abs(value) * factor;
    if (!Double.isFinite(scaled)) {
      return value;
    }
    double whole = scaled < 0x1p63 ? (double) Math.round(scaled) : scaled;
    return (value < 0 ? -whole : whole) / factor;
  }

  /** The shortest digits that read back as the value, always with an exponent. */
  static String text(double value) {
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
