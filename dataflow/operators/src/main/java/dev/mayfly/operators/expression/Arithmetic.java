package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Exact arithmetic runs on longs, and repeats a batch with BigDecimal if they are not enough. */
final class Arithmetic implements ScalarFunction {
  private static final String BY_ZERO = "Division by zero";

  private final Expr.Operator operator;
  private final Type type;
  private final int leftShift;
  private final int rightShift;
  private final boolean longsMayDo;
  private final Divisor divisor = new Divisor();

  Arithmetic(Expr.Arithmetic expr) {
    operator = expr.operator();
    type = expr.type();
    leftShift = type.scale() - expr.left().type().scale();
    rightShift = type.scale() - expr.right().type().scale();
    longsMayDo =
        switch (operator) {
          case ADD, SUBTRACT ->
              Math.min(leftShift, rightShift) >= 0
                  && Math.max(leftShift, rightShift) <= Decimals.LONG_DIGITS;
          case MULTIPLY -> leftShift == expr.right().type().scale();
          case DIVIDE, MODULO -> type.isIntegral();
        };
  }

  @Override
  public void apply(Vector[] arguments, int rows, Vector result) {
    if (arguments[0].type().kind() == Type.Kind.DOUBLE) {
      ofDoubles(arguments, rows, result);
    } else if (type.kind() == Type.Kind.DOUBLE) {
      ScalarFunction.strict(this::quotient).apply(arguments, rows, result);
    } else if (!ofLongs(arguments, rows, result)) {
      result.clear();
      ScalarFunction.strict(this::ofDecimals).apply(arguments, rows, result);
    }
  }

  private boolean ofLongs(Vector[] arguments, int rows, Vector result) {
    if (!longsMayDo || arguments[0].highs() != null || arguments[1].highs() != null) {
      return false;
    }
    result.resize(rows);
    long[] left = arguments[0].longs();
    long[] right = arguments[1].longs();
    long[] out = result.longs();
    try {
      switch (operator) {
        case ADD -> add(left, right, 1, rows, out);
        case SUBTRACT -> add(left, right, -1, rows, out);
        case MULTIPLY -> multiply(left, right, rows, out);
        case DIVIDE -> divide(left, right, rows, out);
        case MODULO -> modulo(left, right, rows, out);
      }
    } catch (ArithmeticException overflowOrNullDivisor) {
      return false;
    }
    ScalarFunction.propagateNulls(arguments, rows, result);
    boolean bounded = !Numbers.fits(Long.MAX_VALUE, type);
    for (int row = 0; bounded && row < rows; row++) {
      if (!Numbers.fits(out[row], type)) {
        return false;
      }
    }
    return true;
  }

  private void add(long[] left, long[] right, int sign, int rows, long[] out) {
    long leftFactor = Decimals.powerOfTen(leftShift);
    long rightFactor = sign * Decimals.powerOfTen(rightShift);
    for (int row = 0; row < rows; row++) {
      out[row] =
          Math.addExact(
              Math.multiplyExact(left[row], leftFactor),
              Math.multiplyExact(right[row], rightFactor));
    }
  }

  private static void multiply(long[] left, long[] right, int rows, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = Math.multiplyExact(left[row], right[row]);
    }
  }

  private void divide(long[] left, long[] right, int rows, long[] out) {
    if (divisor.takes(right, rows)) {
      divisor.divide(left, rows, out);
      return;
    }
    for (int row = 0; row < rows; row++) {
      out[row] = Math.divideExact(left[row], right[row]);
    }
  }

  private void modulo(long[] left, long[] right, int rows, long[] out) {
    if (divisor.takes(right, rows)) {
      divisor.modulo(left, rows, out);
      return;
    }
    for (int row = 0; row < rows; row++) {
      out[row] = left[row] % right[row];
    }
  }

  private void ofDecimals(Vector[] arguments, int row, Vector result) {
    BigDecimal left = arguments[0].getDecimal(row);
    BigDecimal right = arguments[1].getDecimal(row);
    refuseDivisor(right.signum() == 0);
    RoundingMode rounding = type.isIntegral() ? RoundingMode.DOWN : RoundingMode.HALF_UP;
    Numbers.append(
        result,
        switch (operator) {
          case ADD -> left.add(right);
          case SUBTRACT -> left.subtract(right);
          case MULTIPLY -> left.multiply(right);
          case DIVIDE -> left.divide(right, type.scale(), rounding);
          case MODULO -> left.remainder(right);
        });
  }

  private void quotient(Vector[] arguments, int row, Vector result) {
    BigDecimal right = arguments[1].getDecimal(row);
    refuseDivisor(right.signum() == 0);
    result.appendDouble(Numbers.quotient(arguments[0].getDecimal(row), right));
  }

  private void ofDoubles(Vector[] arguments, int rows, Vector result) {
    result.resize(rows);
    long[] left = arguments[0].longs();
    long[] right = arguments[1].longs();
    long[] out = result.longs();
    Expr.Operator chosen = operator;
    for (int row = 0; row < rows; row++) {
      out[row] =
          Double.doubleToLongBits(
              apply(
                  chosen, Double.longBitsToDouble(left[row]), Double.longBitsToDouble(right[row])));
    }
    ScalarFunction.propagateNulls(arguments, rows, result);
    for (int row = 0; divides() && row < rows; row++) {
      refuseDivisor((right[row] << 1) == 0 && !result.isNull(row));
    }
  }

  private static double apply(Expr.Operator operator, double left, double right) {
    return switch (operator) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / right;
      case MODULO -> left % right;
    };
  }

  private boolean divides() {
    return operator == Expr.Operator.DIVIDE || operator == Expr.Operator.MODULO;
  }

  private void refuseDivisor(boolean zero) {
    if (zero && divides()) {
      throw Reason.DIVISION_BY_ZERO.because(BY_ZERO);
    }
  }
}
