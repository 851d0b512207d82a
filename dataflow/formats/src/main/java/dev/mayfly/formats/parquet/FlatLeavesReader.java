package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads leaves of a struct, none of them inside a list or a map. Each then has one entry for each
 * row, as a flat column does, so the source puts values together only if something asks for them.
 */
record FlatLeavesReader(List<LeafCursor> cursors, Vector.Source source) implements FieldReader {
  private static final int[] EVERY_ROW = IntStream.range(0, Batch.ROWS).toArray();

  /** Fills an empty vector with some of a leaf's values. */
  static void fill(Vector out, Vector values, int[] rows, int count) {
    if (values.source() == null && Arrays.equals(rows, 0, count, EVERY_ROW, 0, values.size())) {
      out.appendRange(values, 0, count);
    } else {
      out.pickRows(values, rows, count);
    }
  }

  @Override
  public List<ColumnReader> leaves() {
    return cursors.stream().map(LeafCursor::column).toList();
  }

  @Override
  public boolean skipTo(long row) throws IOException {
    boolean there = true;
    for (LeafCursor cursor : cursors) {
      there = there && cursor.column().skipTo(row);
    }
    return there;
  }

  @Override
  public int available() throws IOException {
    int rows = Batch.ROWS;
    for (LeafCursor cursor : cursors) {
      rows = Math.min(rows, cursor.column().available());
    }
    return rows;
  }

  @Override
  public void read(int count, Vector out) throws IOException {
    for (LeafCursor cursor : cursors) {
      cursor.load(count);
    }
    out.pick(source, EVERY_ROW, count);
  }
}
