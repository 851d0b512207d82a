package dev.mayfly.formats.value;

import dev.mayfly.api.data.Vector;

/**
 * Strings that many rows pick from. They never change, so what is worked out for an entry holds for
 * as long as rows come with the same dictionary.
 */
public final class Dictionary implements Vector.Source {
  private final Vector entries;

  public Dictionary(Vector entries) {
    this.entries = entries;
  }

  public Vector entries() {
    return entries;
  }

  @Override
  public void appendTo(Vector out, int[] rows, int count) {
    out.appendRows(entries, rows, 0, count);
  }
}
