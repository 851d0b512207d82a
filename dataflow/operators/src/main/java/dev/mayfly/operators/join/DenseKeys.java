package dev.mayfly.operators.join;

import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.hash.KeyTable;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a column's distinct values by their rank, if they lie close together, as ids do. It has a
 * bit for each value in their range, so a lookup reads one word and compares nothing.
 */
final class DenseKeys {
  /**
   * With this many values in the range for each row, it is as large as a hash table's slots can be.
   */
  private static final int MOST_VALUES_PER_ROW = 128;

  private static final int WORD_SHIFT = 5;

  private final long least;
  private final long range;

  /** The bits of 32 values and, in the upper half, how many values come before them. */
  private final long[] words;

  private DenseKeys(long least, long range) {
    this.least = least;
    this.range = range;
    this.words = new long[(int) (range >>> WORD_SHIFT) + 1];
  }

  /** Returns null unless the column's values are close together, and none is null. */
  static @Nullable DenseKeys of(Vector column) {
    int rows = column.size();
    if (rows == 0 || column.isText() || column.nulls() != null || column.highs() != null) {
      return null;
    }
    long[] values = column.longs();
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
    }
    if (Long.compareUnsigned(greatest - least, (long) MOST_VALUES_PER_ROW * rows) > 0) {
      return null;
    }
    DenseKeys keys = new DenseKeys(least, greatest - least);
    keys.mark(values, rows);
    keys.rank();
    return keys;
  }

  private void mark(long[] values, int rows) {
    for (int row = 0; row < rows; row++) {
      long offset = values[row] - least;
      words[(int) (offset >>> WORD_SHIFT)] |= 1L << (offset & 31);
    }
  }

  private void rank() {
    long before = 0;
    for (int index = 0; index < words.length; index++) {
      long bits = words[index];
      words[index] = (before << Integer.SIZE) | bits;
      before += Long.bitCount(bits);
    }
  }

  /** Writes each row's number, or {@link KeyTable#ABSENT}. */
  void find(Vector column, int rows, int[] numbers) {
    long[] values = column.longs();
    for (int row = 0; row < rows; row++) {
      long offset = values[row] - least;
      // No branch, since a hot key may lie just outside the range.
      long inside = ~((offset | (range - offset)) >> 63);
      long word = words[(int) ((offset & inside) >>> WORD_SHIFT)] & inside;
      int upToIt = (int) word << (31 - (int) (offset & 31));
      int number = (int) (word >>> Integer.SIZE) + Integer.bitCount(upToIt) - 1;
      // All ones, which is ABSENT, unless the value's own bit is set.
      numbers[row] = number | ~(upToIt >> 31);
    }
    boolean allPlain = column.nulls() == null && column.highs() == null;
    for (int row = 0; !allPlain && row < rows; row++) {
      if (column.isNull(row)
          || (column.getHigh(row) != values[row] >> 63 && !column.type().isZoned())) {
        numbers[row] = KeyTable.ABSENT;
      }
    }
  }
}
