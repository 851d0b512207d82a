package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import java.util.function.IntToLongFunction;

/** A reusable list of row numbers. */
public final class Selection {
  private int[] rows = {};
  private int size;

  public int[] rows() {
    return rows;
  }

  public int size() {
    return size;
  }

  /** Empties the list, and makes room for this many rows. */
  public void clear(int capacity) {
    if (rows.length < capacity) {
      rows = new int[capacity];
    }
    size = 0;
  }

  public void add(int row) {
    rows[size++] = row;
  }

  /** Keeps the first rows that are {@link Batch#fitting}, given the bytes of each. */
  public void keepFitting(IntToLongFunction bytes) {
    size = Batch.fitting(size, at -> bytes.applyAsLong(rows[at]));
  }

  public void selectRange(int from, int to) {
    clear(to - from);
    size = Math.max(0, to - from);
    for (int index = 0; index < size; index++) {
      rows[index] = from + index;
    }
  }

  /**
   * Selects the rows whose lowest bit is the wanted one. A null condition holds 0, as a false one
   * does. There is no branch on a row, since its outcome is often a coin's toss.
   */
  public void selectWhere(long[] values, int wanted, int count) {
    clear(count);
    int[] chosen = rows;
    int found = 0;
    for (int first = 0; first < count; first += Long.SIZE) {
      int length = Math.min(Long.SIZE, count - first);
      long bits = (lowestBits(values, first, length) ^ (wanted - 1L)) & (-1L >>> -length);
      found = addPlaces(bits, first, chosen, found);
    }
    size = found;
  }

  /** Appends the row of each set bit to {@code count} places, and returns their new number. */
  public static int addPlaces(long bits, int firstRow, int[] places, int count) {
    int found = count;
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      places[found++] = firstRow + Long.numberOfTrailingZeros(rest);
    }
    return found;
  }

  private static long lowestBits(long[] values, int first, int length) {
    long bits = 0;
    int row = first + length;
    for (; row - 4 >= first; row -= 4) {
      long high = 2 * (values[row - 1] & 1) + (values[row - 2] & 1);
      long low = 2 * (values[row - 3] & 1) + (values[row - 4] & 1);
      bits = 16 * bits + (4 * high + low);
    }
    for (; row > first; row--) {
      bits = 2 * bits + (values[row - 1] & 1);
    }
    return bits;
  }

  /**
   * Replaces the target's rows with the selected ones of the source, and returns it. It is valid
   * only for as long as the source is.
   */
  public Batch copy(Batch source, Batch target) {
    for (int column = 0; column < target.width(); column++) {
      target.column(column).pickRows(source.column(column), rows, size);
    }
    target.setSize(size);
    return target;
  }
}
