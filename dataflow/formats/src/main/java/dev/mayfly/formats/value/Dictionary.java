package dev.mayfly.formats.value;

import dev.mayfly.api.data.Vector;

/**
 * Strings that many rows pick from. They never change, so what is worked out for an entry holds for
 * as long as rows come with the same dictionary.
 */
public final class Dictionary implements Vector.Source {
  private final Vector entries;

  /** No entry before this one is null. A file's dictionary has its null last. */
  private final int firstNull;

  public Dictionary(Vector entries) {
    this.entries = entries;
    boolean[] nulls = entries.nulls();
    int entry = nulls == null ? entries.size() : 0;
    while (nulls != null && entry < entries.size() && !nulls[entry]) {
      entry++;
    }
    firstNull = entry;
  }

  public Vector entries() {
    return entries;
  }

  @Override
  public boolean mayHaveNulls(int[] rows, int count) {
    if (firstNull == entries.size()) {
      return false;
    }
    int reached = 0;
    for (int index = 0; index < count; index++) {
      reached |= firstNull - 1 - rows[index];
    }
    return reached < 0;
  }

  @Override
  public void appendTo(Vector out, int[] rows, int count) {
    if (out.isText() || out.size() > 0 || entries.highs() != null || mayHaveNulls(rows, count)) {
      out.appendRows(entries, rows, 0, count);
      return;
    }
    out.clear();
    out.resize(count);
    long[] values = entries.longs();
    long[] copies = out.longs();
    for (int index = 0; index < count; index++) {
      copies[index] = values[rows[index]];
    }
  }
}
