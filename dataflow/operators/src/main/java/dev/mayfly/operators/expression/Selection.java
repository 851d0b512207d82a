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
    for (int row = from; row < to; row++) {
      add(row);
    }
  }

  /** Selects the rows that hold a value. A null condition holds 0, as a false one does. */
  public void selectWhere(long[] values, long wanted, int count) {
    clear(count);
    int found = 0;
    for (int row = 0; row < count; row++) {
      rows[found] = row;
      found += values[row] == wanted ? 1 : 0;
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
