package dev.mayfly.operators.state;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;

/** Cuts many rows into batches. */
public final class Fitting {
  private Fitting() {}

  /** Halves a number of rows that follow one another until their text makes one batch. */
  public static int rows(Batch rows, int first, int count) {
    return rows(rows, first, count, Batch.BYTES);
  }

  /** The same until it takes at most so many bytes. It leaves at least one row. */
  public static int rows(Batch rows, int first, int count, long mostBytes) {
    long bytes = 0;
    for (int column = 0; column < rows.width(); column++) {
      Vector values = rows.column(column);
      bytes += values.isText() ? values.offsets()[first + count] - values.offsets()[first] : 0;
    }
    return count > 1 && bytes > mostBytes ? rows(rows, first, count / 2, mostBytes) : count;
  }
}
