package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.formats.value.Words;

/** Compares values. */
public final class Comparing implements ScalarFunction {
  private static final long INFINITY = Double.doubleToLongBits(Double.POSITIVE_INFINITY);

  private final boolean nullSafe;

  /** Bits 0, 1 and 2 hold the answers for less, equal and greater. */
  private final int answers;

  Comparing(Expr.Comparison comparison) {
    nullSafe = comparison == Expr.Comparison.NOT_DISTINCT;
    answers = answers(comparison);
  }

  /** Whether a comparison tells less from greater. */
  public static boolean orders(Expr.Comparison comparison) {
    return holds(comparison, -1) != holds(comparison, 1);
  }

  private static int answers(Expr.Comparison comparison) {
    return switch (comparison) {
      case EQUAL, NOT_DISTINCT -> 0b010;
      case NOT_EQUAL -> 0b101;
      case LESS -> 0b001;
      case LESS_OR_EQUAL -> 0b011;
      case GREATER -> 0b100;
      case GREATER_OR_EQUAL -> 0b110;
    };
  }

  /** Whether a condition only compares columns and constants, which is cheap and can't fail. */
  public static boolean isPlain(Expr expr) {
    if (expr instanceof Expr.Compare compare) {
      return !compare.left().type().isNested()
          && isPlain(compare.left())
          && isPlain(compare.right());
    }
    return expr instanceof Expr.Column
        || expr instanceof Expr.Literal
        || (expr instanceof Expr.IsNull test && isPlain(test.operand()))
        || (expr instanceof Expr.Not not && isPlain(not.operand()));
  }

  /** Whether a comparison is true of values that are less (-1), equal (0) or greater (1). */
  public static boolean holds(Expr.Comparison comparison, int order) {
    return ((answers(comparison) >> (1 + order)) & 1) == 1;
  }

  @Override
  public void apply(Vector[] arguments, int rows, Vector result) {
    Vector left = arguments[0];
    Vector right = arguments[1];
    result.resize(rows);
    long[] out = result.longs();
    if (left.isText()) {
      compareText(left, right, rows, out);
    } else if (left.type().isFloating()) {
      compareDoubles(left.longs(), right.longs(), rows, out);
    } else if (areNarrowAndAlike(left, right)) {
      compareLongs(left.longs(), right.longs(), rows, out);
    } else if (!compareRescaled(left, right, rows, out)) {
      for (int row = 0; row < rows; row++) {
        out[row] = answer(compare(left, row, right, row));
      }
    }
    if (!nullSafe) {
      ScalarFunction.propagateNulls(arguments, rows, result);
      return;
    }
    for (int row = 0; row < rows; row++) {
      out[row] = left.isNull(row) == right.isNull(row) ? out[row] : 0;
    }
  }

  private int answer(int order) {
    return (answers >> (1 + Integer.signum(order))) & 1;
  }

  /** Has no branch, which {@link Long#compare} has, so that it runs on several rows at once. */
  private long answer(long left, long right) {
    long less = isLess(left, right);
    long greater = isLess(right, left);
    return (less & answers) | (greater & (answers >> 2)) | ((less ^ greater ^ 1) & (answers >> 1));
  }

  private static long isLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }

  private void compareLongs(long[] left, long[] right, int rows, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = answer(left[row], right[row]);
    }
  }

  /** Compares decimals of two scales as longs of the finer, or returns false if they don't fit. */
  private boolean compareRescaled(Vector left, Vector right, int rows, long[] out) {
    int shift = right.type().scale() - left.type().scale();
    if (left.highs() != null || right.highs() != null || Math.abs(shift) > Decimals.LONG_DIGITS) {
      return false;
    }
    long factor = Decimals.powerOfTen(Math.abs(shift));
    long[] coarse = (shift > 0 ? left : right).longs();
    long most = Long.MAX_VALUE / factor;
    long outside = 0;
    for (int row = 0; row < rows; row++) {
      outside |= (most - coarse[row]) | (most + coarse[row]);
      out[row] = coarse[row] * factor;
    }
    if (outside < 0) {
      return false;
    }
    compareLongs(shift > 0 ? out : left.longs(), shift > 0 ? right.longs() : out, rows, out);
    return true;
  }

  private void compareDoubles(long[] left, long[] right, int rows, long[] out) {
    for (int row = 0; row < rows; row++) {
      out[row] = answer(rank(left[row]), rank(right[row]));
    }
  }

  /** Orders doubles by their bits. The two zeros tie, and so do all NaNs, above everything else. */
  public static long rank(long bits) {
    long magnitude = bits & Long.MAX_VALUE;
    long sign = bits >> 63;
    long ifNaN = (INFINITY - magnitude) >> 63;
    return (((magnitude ^ sign) - sign) & ~ifNaN) | (ifNaN >>> 1);
  }

  /** A number for a value that is not null. If it is less than another's, so is the value. */
  public static long score(Vector values, int row) {
    if (values.isText()) {
      int start = values.offsets()[row];
      int length = Math.min(Long.BYTES, values.offsets()[row + 1] - start);
      return Long.reverseBytes(Words.first(values.bytes(), start, length)) ^ Long.MIN_VALUE;
    }
    long value = values.getLong(row);
    if (values.getHigh(row) != value >> 63 && !values.type().isZoned()) {
      return values.getHigh(row) < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return values.type().isFloating() ? rank(value) : value;
  }

  /** The bits of a double that has this {@link #rank}. */
  public static long ofRank(long rank) {
    if (rank > INFINITY) {
      return Double.doubleToLongBits(Double.NaN);
    }
    return rank < 0 ? -rank | Long.MIN_VALUE : rank;
  }

  private static boolean areNarrowAndAlike(Vector left, Vector right) {
    return left.type().isZoned()
        || (left.highs() == null
            && right.highs() == null
            && left.type().scale() == right.type().scale());
  }

  /** Equality has no branch on the outcome, which is often a coin's toss. */
  private void compareText(Vector left, Vector right, int rows, long[] out) {
    byte[] leftBytes = left.bytes();
    byte[] rightBytes = right.bytes();
    int[] first = left.offsets();
    int[] second = right.offsets();
    if (answer(-1) != answer(1)) {
      for (int row = 0; row < rows; row++) {
        out[row] = answer(order(leftBytes, first, row, rightBytes, second, row));
      }
      return;
    }
    long equal = answer(0);
    for (int row = 0; row < rows; row++) {
      int length = first[row + 1] - first[row];
      int other = second[row + 1] - second[row];
      long bits =
          Words.difference(leftBytes, first[row], rightBytes, second[row], Math.min(length, other))
              | (length ^ other);
      out[row] = equal ^ ((bits | -bits) >>> 63);
    }
  }

  /** UTF-8's byte order is code point order. Words that run past a string's end do no harm. */
  private static int order(
      byte[] left, int[] leftOffsets, int leftRow, byte[] right, int[] rightOffsets, int rightRow) {
    int leftAt = leftOffsets[leftRow];
    int rightAt = rightOffsets[rightRow];
    int leftLength = leftOffsets[leftRow + 1] - leftAt;
    int rightLength = rightOffsets[rightRow + 1] - rightAt;
    int shorter = Math.min(leftLength, rightLength);
    int same = 0;
    long differing = Words.at(left, leftAt) ^ Words.at(right, rightAt);
    while (differing == 0 && same + Long.BYTES < shorter) {
      same += Long.BYTES;
      differing = Words.at(left, leftAt + same) ^ Words.at(right, rightAt + same);
    }
    same += Long.numberOfTrailingZeros(differing) >>> 3;
    return same < shorter
        ? (left[leftAt + same] & 0xff) - (right[rightAt + same] & 0xff)
        : leftLength - rightLength;
  }

  /**
   * Like {@link #compare}, but a negative zero comes first and zones count, so that only identical
   * values tie.
   */
  public static int compareStrictly(Vector left, int leftRow, Vector right, int rightRow) {
    if (left.type().isZoned() && left.getLong(leftRow) == right.getLong(rightRow)) {
      return Integer.compare(left.getZone(leftRow), right.getZone(rightRow));
    }
    return left.type().isFloating()
        ? Double.compare(left.getDouble(leftRow), right.getDouble(rightRow))
        : compare(left, leftRow, right, rightRow);
  }

  /** Compares two values as {@link Expr.Compare} says, taking no notice of nulls. */
  public static int compare(Vector left, int leftRow, Vector right, int rightRow) {
    if (left.isText()) {
      return order(left.bytes(), left.offsets(), leftRow, right.bytes(), right.offsets(), rightRow);
    }
    if (left.type().isFloating()) {
      return Long.compare(rank(left.getLong(leftRow)), rank(right.getLong(rightRow)));
    }
    if (areNarrowAndAlike(left, right)) {
      return Long.compare(left.getLong(leftRow), right.getLong(rightRow));
    }
    return left.getDecimal(leftRow).compareTo(right.getDecimal(rightRow));
  }
}
