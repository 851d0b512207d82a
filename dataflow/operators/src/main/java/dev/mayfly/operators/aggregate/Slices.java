package dev.mayfly.operators.aggregate;

import java.util.function.DoubleConsumer;

/**
 * Turns a batch of doubles into a few that have exactly the same sum. Each pass rounds every value
 * to a multiple of one unit, adds the multiples as integers, and leaves the remainders for the
 * next. No step waits for the one before it, so the loops run on several values at once. This is
 * the error-free extraction of Rump, Ogita and Oishi.
 */
final class Slices {
  private static final int FRACTION_BITS = 52;

  /** Each takes about 40 bits, so two do unless the values' sizes differ by over 2^27. */
  private static final int MOST_PASSES = 4;

  /** Within this, no unit overflows or is denormal. */
  private static final int LARGEST_EXPONENT = 900;

  private long[] remainders = {};

  /** Passes on doubles whose exact sum is that of the given bits of doubles. */
  void sum(long[] bits, int rows, DoubleConsumer parts) {
    remainders = remainders.length < rows ? new long[rows] : remainders;
    long[] left = remainders;
    System.arraycopy(bits, 0, left, 0, rows);
    // The sum of the multiples must fit in a double's fraction.
    int width = FRACTION_BITS - 1 - (Integer.SIZE - Integer.numberOfLeadingZeros(rows));
    for (int pass = 0; ; pass++) {
      double largest = largest(left, rows);
      int exponent = Math.getExponent(largest);
      if (largest == 0) {
        return;
      } else if (pass == MOST_PASSES || Math.abs(exponent) > LARGEST_EXPONENT) {
        break;
      }
      double unit = Math.scalb(1.0, exponent + 1 - width);
      parts.accept(unit * (double) takeMultiples(left, rows, unit));
    }
    for (int row = 0; row < rows; row++) {
      parts.accept(Double.longBitsToDouble(left[row]));
    }
  }

  /** The greatest magnitude, which is NaN if any value is. */
  private static double largest(long[] bits, int rows) {
    long largest = 0;
    for (int row = 0; row < rows; row++) {
      largest = Math.max(largest, bits[row] & Long.MAX_VALUE);
    }
    return Double.longBitsToDouble(largest);
  }

  /** Adding the pivot rounds a value to whole units, which are then the lowest bits of the sum. */
  private static long takeMultiples(long[] bits, int rows, double unit) {
    double pivot = 0x1.8p52 * unit;
    long total = -rows * Double.doubleToRawLongBits(pivot);
    for (int row = 0; row < rows; row++) {
      double value = Double.longBitsToDouble(bits[row]);
      double rounded = value + pivot;
      total += Double.doubleToRawLongBits(rounded);
      bits[row] = Double.doubleToRawLongBits(value - (rounded - pivot));
    }
    return total;
  }
}
