package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;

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

  public void selectRange(int from, int to) {
    clear(to - from);
    size = Math.max(0, to - from);
    for (int index = 0; index < size; index++) {
      rows[index] = from + index;
    }
  }

  /** Selects the rows that hold a value. A null condition holds 0, as a false one does. */
  public void selectWhere(long[] values, long wanted, int count) {
    select(values, wanted, 1, count);
  }

  /** Selects the rows that hold any other value than this. */
  void selectUnless(long[] values, long unwanted, int count) {
    select(values, unwanted, 0, count);
  }

  private void select(long[] values, long value, int oneIfEqual, int count) {
    clear(count);
    int found = 0;
    for (int row = 0; row < count; row++) {
      rows[found] = row;
      found += oneIfEqual ^ differs(values[row], value);
    }
    size = found;
  }

  /** Gives 0 or 1 with no branch, since the outcome is often a coin's toss. */
  private static int differs(long left, long right) {
    long bits = left ^ right;
    return (int) ((bits | -bits) >>> 63);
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
