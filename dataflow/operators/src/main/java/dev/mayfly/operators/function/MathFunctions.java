package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.DOUBLE;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Functions of doubles. They use StrictMath, so that every machine computes the same bits. */
public final class MathFunctions {
  private MathFunctions() {}

  /** The function of that name, or null. */
  public static @Nullable Definition find(String name) {
    return switch (name) {
      case "abs" -> total(Math::abs);
      case "exp" -> total(StrictMath::exp);
      case "cbrt" -> total(StrictMath::cbrt);
      case "sin" -> total(StrictMath::sin);
      case "cos" -> total(StrictMath::cos);
      case "tan" -> total(StrictMath::tan);
      case "atan" -> total(StrictMath::atan);
      case "radians" -> total(Math::toRadians);
      case "degrees" -> total(Math::toDegrees);
      case "asin" -> partial(name, StrictMath::asin);
      case "acos" -> partial(name, StrictMath::acos);
      case "sqrt" -> partial(name, StrictMath::sqrt);
      case "ln" -> partial(name, StrictMath::log);
      case "log10" -> partial(name, StrictMath::log10);
      case "power" ->
          Definition.of(
              DOUBLE,
              List.of(DOUBLE, DOUBLE),
              (in, row, out) ->
                  out.appendDouble(StrictMath.pow(in[0].getDouble(row), in[1].getDouble(row))));
      case "seven digits" ->
          total(
              value ->
                  value == 0 || !Double.isFinite(value)
                      ? value
                      : new BigDecimal(value, MathContext.DECIMAL32).doubleValue());
      default -> null;
    };
  }

  static Definition total(DoubleUnaryOperator function) {
    return Definition.of(
        DOUBLE,
        List.of(DOUBLE),
        (in, row, out) -> out.appendDouble(function.applyAsDouble(in[0].getDouble(row))));
  }

  /** A function that fails outside its domain. */
  private static Definition partial(String name, DoubleUnaryOperator function) {
    return total(
            value -> {
              double result = function.applyAsDouble(value);
              if (Double.isFinite(value) && !Double.isFinite(result)) {
                throw new ArithmeticException("Cannot take the " + name + " of " + value);
              }
              return result;
            })
        .failing();
  }
}
