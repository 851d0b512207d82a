package dev.mayfly.operators.expression;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * Divides many numbers by the same one, by multiplying with its reciprocal, which is several times
 * faster. The method is Granlund and Montgomery's, and is exact for magnitudes up to 2^63.
 */
final class Divisor {
  /** Fewer rows would not make up for working out the reciprocal. */
  private static final int FEWEST_ROWS = 64;

  private long value;

  /** 2^(64 + shift) divided by the value and rounded up, as an unsigned number. */
  private long reciprocal;

  private int shift;

  /** Becomes the rows' divisor, if they are many and all have the same one, of 2 or more. */
  boolean takes(long[] divisors, int rows) {
    if (rows < FEWEST_ROWS
        || divisors[0] < 2
        || !Arrays.equals(divisors, 0, rows - 1, divisors, 1, rows)) {
      return false;
    }
    if (value != divisors[0]) {
      value = divisors[0];
      shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(value - 1);
      BigInteger below = BigInteger.ONE.shiftLeft(Long.SIZE + shift).subtract(BigInteger.ONE);
      reciprocal = below.divide(BigInteger.valueOf(value)).longValue() + 1;
    }
    return true;
  }

  void divide(long[] dividends, int rows, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = quotient(dividends[row]);
    }
  }

  void modulo(long[] dividends, int rows, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = dividends[row] - quotient(dividends[row]) * value;
    }
  }

  private long quotient(long dividend) {
    long sign = dividend >> 63;
    long magnitude = Math.unsignedMultiplyHigh((dividend ^ sign) - sign, reciprocal) >>> shift;
    return (magnitude ^ sign) - sign;
  }
}
