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

  /**
   * Selects the rows whose lowest bit is the wanted one. A null condition holds 0, as a false one
   * does. There is no branch, since the outcome is often a coin's toss.
   */
  public void selectWhere(long[] values, int wanted, int count) {
    clear(count);
    int[] chosen = rows;
    int flip = wanted ^ 1;
    int found = 0;
    for (int row = 0; row < count; row++) {
      chosen[found] = row;
      found += ((int) values[row] & 1) ^ flip;
    }
    size = found;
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
