package dev.mayfly.formats.file;

import dev.mayfly.api.data.Vector;

/**
 * Some of {@code among} consecutive rows or values.
 *
 * @param places the first {@code count} ascend. They mean nothing if all are chosen.
 */
public record Chosen(int among, int[] places, int count) {
  private static final int[] NO_PLACES = {};

  public static Chosen all(int among) {
    return new Chosen(among, NO_PLACES, among);
  }

  public static Chosen none(int among) {
    return new Chosen(among, NO_PLACES, 0);
  }

  public boolean isAll() {
    return count == among;
  }

  /** Where one of the chosen is among all. */
  public int place(int index) {
    return isAll() ? index : places[index];
  }

  /** Moves the chosen elements to the front. */
  public void keepIn(int[] values) {
    if (!isAll()) {
      for (int index = 0; index < count; index++) {
        values[index] = values[places[index]];
      }
    }
  }

  /** Moves the chosen elements to the front. */
  public void keepIn(long[] values) {
    if (!isAll()) {
      for (int index = 0; index < count; index++) {
        values[index] = values[places[index]];
      }
    }
  }

  /** Drops the other rows of a vector. */
  public void keepIn(Vector vector) {
    if (isAll()) {
      return;
    }
    Vector.Source source = vector.source();
    if (source != null) {
      keepIn(vector.picks());
      vector.pick(source, vector.picks(), count);
      return;
    }
    if (vector.isText()) {
      keepText(vector.bytes(), vector.offsets());
    } else {
      keepIn(vector.longs());
    }
    long[] highs = vector.highs();
    if (highs != null) {
      keepIn(highs);
    }
    boolean[] nulls = vector.nulls();
    for (int index = 0; nulls != null && index < count; index++) {
      nulls[index] = nulls[places[index]];
    }
    vector.resize(count);
  }

  /** Strings that touch move together. An offset that is overwritten early keeps its value. */
  private void keepText(byte[] text, int[] offsets) {
    int runStart = 0;
    int runEnd = 0;
    int moved = 0;
    for (int index = 0; index < count; index++) {
      int start = offsets[places[index]];
      if (start != runEnd) {
        System.arraycopy(text, runStart, text, moved, runEnd - runStart);
        moved += runEnd - runStart;
        runStart = start;
      }
      runEnd = offsets[places[index] + 1];
      offsets[index + 1] = moved + runEnd - runStart;
    }
    System.arraycopy(text, runStart, text, moved, runEnd - runStart);
  }
}
