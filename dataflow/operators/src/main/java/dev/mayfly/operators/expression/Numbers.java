package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Stores numbers in vectors of any numeric type. */
public final class Numbers {
  /** What {@link #roundQuickly} returns if it takes decimal arithmetic to tell. */
  public static final long UNSURE = Long.MIN_VALUE;

  private static final int DOUBLE_DIGITS = 15;

  private Numbers() {}

  /**
   * Appends a number, rounded half up, or throws {@link ArithmeticException} if it is too large.
   */
  public static void append(Vector result, BigDecimal value) {
    Type type = result.type();
    if (type.isFloating()) {
      result.appendDouble(type.kind() == Type.Kind.REAL ? value.floatValue() : value.doubleValue());
      return;
    }
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (type.kind() == Type.Kind.DECIMAL) {
      result.appendDecimal(rounded);
    } else if (rounded.unscaledValue().bitLength() < Long.SIZE && fits(rounded.longValue(), type)) {
      result.appendLong(rounded.longValue());
    } else {
      throw Reason.NUMERIC_VALUE_OUT_OF_RANGE.because(value + " does not fit in " + type);
    }
  }

  /**
   * The unscaled value of a double's printed digits when they are rounded to a scale, or {@link
   * #UNSURE} if it is large or near a half. Below the bound, the product in binary is within 2^-8
   * of that of the digits.
   */
  public static long roundQuickly(double value, int scale) {
    if (scale < 0 || scale > Decimals.LONG_DIGITS) {
      return UNSURE;
    }
    double scaled = value * (double) Decimals.powerOfTen(scale);
    double whole = Math.rint(scaled);
    return Math.abs(scaled) < 0x1p44 && Math.abs(scaled - whole) < 0.49 ? (long) whole : UNSURE;
  }

  /** The double that is nearest to a quotient. */
  public static double quotient(BigDecimal dividend, BigDecimal divisor) {
    int scale = Math.max(dividend.scale(), divisor.scale());
    BigDecimal left = dividend.movePointRight(scale);
    BigDecimal right = divisor.movePointRight(scale);
    // Doubles hold such whole numbers exactly, and divide many times faster.
    return Math.max(left.precision(), right.precision()) <= DOUBLE_DIGITS
        ? (double) left.longValue() / (double) right.longValue() + 0.0
        : dividend.divide(divisor, MathContext.DECIMAL128).doubleValue();
  }

  /** The largest unscaled value that both an exact type and a long can hold. */
  static long largest(Type type) {
    if (type.isIntegral()) {
      return type.greatestInteger();
    }
    return fits(Long.MAX_VALUE, type) ? Long.MAX_VALUE : Decimals.powerOfTen(type.precision()) - 1;
  }

  /** Whether an unscaled value is within an exact type's range. */
  public static boolean fits(long unscaled, Type type) {
    if (type.isIntegral()) {
      return (unscaled ^ (unscaled >> 63)) <= type.greatestInteger();
    }
    if (type.precision() > Decimals.LONG_DIGITS) {
      return true;
    }
    long bound = Decimals.powerOfTen(type.precision());
    return unscaled > -bound && unscaled < bound;
  }
}
