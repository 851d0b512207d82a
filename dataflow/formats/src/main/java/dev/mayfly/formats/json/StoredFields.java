package dev.mayfly.formats.json;

import dev.mayfly.api.data.Vector;

/** Objects that stand for JSON text, and whose fields are at hand as columns. */
public interface StoredFields extends Vector.Source {
  /**
   * Fills an empty vector with what {@link JsonExtractor} would find at a path in some rows, as
   * plain strings. Returns false, and does nothing, unless the path ends at one of the columns.
   */
  boolean extract(JsonPath path, int[] rows, int count, Vector out);
}
