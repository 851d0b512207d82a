package dev.mayfly.operators.state;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import java.util.Arrays;

/**
 * Finds the different values of a block's text column, if they are few or come in runs. One thread
 * uses it.
 */
final class FewTexts {
  private static final int MOST_ENTRIES = 256;
  private static final int SLOTS = 4 * MOST_ENTRIES;

  /** With fewer rows than this for each entry, or fewer bytes for each row, little is saved. */
  private static final int ROWS_PER_ENTRY = 4;

  private static final int LEAST_MEAN_BYTES = 2;

  /** An entry's number plus one, or zero. */
  private final int[] slots = new int[SLOTS];

  /** The different values, with nulls as empty text. */
  final Vector entries = new Vector(Type.VARCHAR);

  /** Each row's number among the entries. */
  long[] codes = {};

  /** Returns whether it pays to store the column as {@link #entries} and {@link #codes}. */
  boolean find(Vector text, int rows) {
    if (rows < 2 * ROWS_PER_ENTRY || text.offsets()[rows] < (long) LEAST_MEAN_BYTES * rows) {
      return false;
    }
    codes = codes.length < rows ? new long[rows] : codes;
    return findFew(text, rows) || findRuns(text, rows);
  }

  /** Gives each run of equal values an entry, if one row in four repeats the one before it. */
  private boolean findRuns(Vector text, int rows) {
    byte[] bytes = text.bytes();
    int[] offsets = text.offsets();
    int repeats = 0;
    for (int row = 1; row < rows; row++) {
      repeats += repeats(bytes, offsets, row) ? 1 : 0;
    }
    if (repeats < rows / 4) {
      return false;
    }
    entries.clear();
    for (int row = 0; row < rows; row++) {
      if (row == 0 || !repeats(bytes, offsets, row)) {
        entries.appendUtf8(bytes, offsets[row], offsets[row + 1] - offsets[row]);
      }
      codes[row] = entries.size() - 1L;
    }
    return true;
  }

  private static boolean repeats(byte[] bytes, int[] offsets, int row) {
    int length = offsets[row + 1] - offsets[row];
    return length == offsets[row] - offsets[row - 1]
        && Words.difference(bytes, offsets[row], bytes, offsets[row - 1], length) == 0;
  }

  private boolean findFew(Vector text, int rows) {
    byte[] bytes = text.bytes();
    int[] offsets = text.offsets();
    int most = Math.min(MOST_ENTRIES, rows / ROWS_PER_ENTRY);
    Arrays.fill(slots, 0);
    entries.clear();
    for (int row = 0; row < rows; row++) {
      long hash = Words.hash(0, bytes, offsets[row], offsets[row + 1] - offsets[row]);
      int at = (int) (hash >>> Integer.SIZE) & (SLOTS - 1);
      while (slots[at] != 0 && !isEntry(slots[at] - 1, bytes, offsets[row], offsets[row + 1])) {
        at = (at + 1) & (SLOTS - 1);
      }
      if (slots[at] == 0) {
        if (entries.size() == most) {
          return false;
        }
        entries.appendUtf8(bytes, offsets[row], offsets[row + 1] - offsets[row]);
        slots[at] = entries.size();
      }
      codes[row] = slots[at] - 1L;
    }
    return true;
  }

  private boolean isEntry(int entry, byte[] bytes, int from, int to) {
    int start = entries.offsets()[entry];
    return entries.offsets()[entry + 1] - start == to - from
        && Words.difference(bytes, from, entries.bytes(), start, to - from) == 0;
  }
}
