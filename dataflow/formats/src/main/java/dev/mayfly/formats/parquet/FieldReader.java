package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.RowFilter.Bounds;
import dev.mayfly.formats.file.Chosen;
import java.io.IOException;
import java.util.List;
import org.apache.parquet.format.RowGroup;

/** Reads one top-level field of one row group after another. */
interface FieldReader {
  /** The stored columns that it reads, which the caller starts on each group. */
  List<ColumnReader> leaves();

  /** What the statistics of a group say about its values. */
  default Bounds bounds(RowGroup group, Footer footer) {
    return Bounds.UNKNOWN;
  }

  /** Follows the start of its leaves on a group. */
  default void startGroup() {}

  /** Takes a bounded step towards a row of the group, and returns true once it is there. */
  boolean skipTo(long row) throws IOException;

  /** Returns how many rows the next {@link #read} may take, which is at least one. */
  int available() throws IOException;

  /** Fills an empty vector, whose rows stay valid until the next call. */
  void read(int count, Vector out) throws IOException;

  /**
   * As {@link #read}, for only some of the rows, or none. It may leave the last of the others to
   * {@link #skipTo}.
   *
   * @param first the row of the group at which it stands
   */
  default void readSome(long first, Chosen rows, Vector out) throws IOException {
    if (rows.count() > 0) {
      read(rows.among(), out);
      rows.keepIn(out);
    }
  }
}
