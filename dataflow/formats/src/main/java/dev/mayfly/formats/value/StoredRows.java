package dev.mayfly.formats.value;

import dev.mayfly.api.data.Vector;

/** Values of a ROW whose fields are at hand as columns. */
public interface StoredRows extends Vector.Source {
  /** Fills an empty vector with one field of some rows. It is null where they are. */
  void field(int field, int[] rows, int count, Vector out);
}
