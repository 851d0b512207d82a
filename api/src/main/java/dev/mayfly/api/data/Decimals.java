package dev.mayfly.api.data;

import dev.mayfly.api.data.ValueException.Reason;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Conversions for decimals, which vectors hold as unscaled 128-bit integers. */
public final class Decimals {
  /** The most digits that always fit in a long. */
  public static final int LONG_DIGITS = 18;

  private static final long[] POWERS = new long[LONG_DIGITS + 1];

  static {
    POWERS[0] = 1;
    for (int exponent = 1; exponent < POWERS.length; exponent++) {
      POWERS[exponent] = POWERS[exponent - 1] * 10;
    }
  }

  private Decimals() {}

  /** Ten to a power from 0 to {@link #LONG_DIGITS}. */
  public static long powerOfTen(int exponent) {
    return POWERS[exponent];
  }

  /** The two's complement integer with these halves. */
  public static BigInteger join(long high, long low) {
    // The low half is added as a signed number, so its sign bit is made up for in the high half.
    return BigInteger.valueOf(high)
        .add(BigInteger.valueOf(low >>> 63))
        .shiftLeft(64)
        .add(BigInteger.valueOf(low));
  }

  /**
   * Gives a value the type's scale, without rounding.
   *
   * @throws ArithmeticException if it has too many digits before or after the point
   */
  public static BigDecimal fit(BigDecimal value, Type type) {
    if (value.signum() != 0
        && ((long) value.precision() - value.scale() > type.precision() - type.scale()
            || (value.scale() > type.scale()
                && value.stripTrailingZeros().scale() > type.scale()))) {
      throw Reason.NUMERIC_VALUE_OUT_OF_RANGE.because(value + " does not fit in " + type);
    }
    return value.setScale(type.scale());
  }
}
