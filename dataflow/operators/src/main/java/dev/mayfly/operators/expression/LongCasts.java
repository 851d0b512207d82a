package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;

/** Makes the commonest casts on a whole vector of longs at once. A null's zero stays zero. */
final class LongCasts {
  /** A double holds every whole number up to this, so a quotient of two is rounded only once. */
  private static final long EXACT_IN_A_DOUBLE = 1L << 53;

  private LongCasts() {}

  /** Fills an empty vector but for its nulls, or returns false if some value needs more care. */
  static boolean apply(Vector in, int rows, Vector out) {
    Type from = in.type();
    Type to = out.type();
    if (isTimestamp(in) && to.equals(Type.DATE)) {
      out.resize(rows);
      toDays(in.longs(), rows, out.longs());
      return true;
    }
    if (isTimestamp(in) && to.hasDate()) {
      out.resize(rows);
      for (int row = 0; row < rows; row++) {
        out.longs()[row] = TimeCasts.round(in.longs()[row], to);
      }
      return true;
    } else if (from.equals(Type.REAL) && to.equals(Type.DOUBLE)) {
      out.resize(rows);
      System.arraycopy(in.longs(), 0, out.longs(), 0, rows);
      return true;
    }
    if (!from.isExact() || in.highs() != null) {
      return false;
    }
    if (to.equals(Type.DOUBLE)
        && from.scale() <= Decimals.LONG_DIGITS
        && areWithin(in.longs(), rows, EXACT_IN_A_DOUBLE)) {
      out.resize(rows);
      toDoubles(in.longs(), rows, (double) Decimals.powerOfTen(from.scale()), out.longs());
      return true;
    }
    int shift = to.scale() - from.scale();
    if (!to.isExact() || shift < 0 || shift > Decimals.LONG_DIGITS) {
      return false;
    }
    long factor = Decimals.powerOfTen(shift);
    if (!areWithin(in.longs(), rows, Numbers.largest(to) / factor)) {
      return false;
    }
    out.resize(rows);
    multiply(in.longs(), rows, factor, out.longs());
    return true;
  }

  /** Whether these are timestamps with no zone, or all in UTC. */
  private static boolean isTimestamp(Vector in) {
    return in.type().kind() == Type.Kind.TIMESTAMP || (in.type().isZoned() && in.highs() == null);
  }

  /** Whether every value's magnitude is at most a bound, and under 2^62. */
  private static boolean areWithin(long[] values, int rows, long bound) {
    long most = Math.min(bound, Long.MAX_VALUE / 2);
    long outside = 0;
    for (int row = 0; row < rows; row++) {
      outside |= (most - values[row]) | (most + values[row]);
    }
    return outside >= 0;
  }

  private static void toDays(long[] micros, int rows, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = Math.floorDiv(micros[row], Casts.MICROS_PER_DAY);
    }
  }

  private static void toDoubles(long[] values, int rows, double divisor, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = Double.doubleToRawLongBits((double) values[row] / divisor);
    }
  }

  private static void multiply(long[] values, int rows, long factor, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = values[row] * factor;
    }
  }
}
