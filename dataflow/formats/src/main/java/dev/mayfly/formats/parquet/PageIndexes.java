package dev.mayfly.formats.parquet;

import dev.mayfly.formats.ahead.ReadAhead.Range;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Finds the pages that hold some rows of a group, where the writer has left an index of them.
 * Otherwise only the headers of the earlier pages lead to them, and their end is guessed.
 */
final class PageIndexes {
  private static final int MOST_BYTES = 16 << 20;

  private PageIndexes() {}

  /** Returns what each column must fetch for the rows {@code [from, to)} of a group. */
  static List<Pages> locate(
      RowGroup group, long from, long to, List<ColumnReader> leaves, Chunks chunks)
      throws IOException {
    List<Pages> located = new ArrayList<>();
    long start = Long.MAX_VALUE;
    long end = 0;
    for (ColumnReader leaf : leaves) {
      Pages whole = leaf.locate(group);
      long firstPage =
          group.getColumns().get(leaf.field().chunk()).getMeta_data().getData_page_offset();
      located.add(
          to == group.getNum_rows()
              ? whole
              : whole.likelyHolding((double) to / (double) group.getNum_rows(), firstPage));
      Range index = index(group, leaf);
      start = index.length() > 0 ? Math.min(start, index.start()) : start;
      end = Math.max(end, index.end());
    }
    boolean wholeGroup = from == 0 && to == group.getNum_rows();
    if (wholeGroup || start >= end || end - start > MOST_BYTES) {
      return located;
    }
    // A group's indexes lie together, and are often in the tail that came with the footer.
    byte[] bytes = chunks.read(new Range(start, end));
    for (int column = 0; column < leaves.size(); column++) {
      Range index = index(group, leaves.get(column));
      if (index.length() > 0) {
        var in =
            new ByteArrayInputStream(bytes, (int) (index.start() - start), (int) index.length());
        Pages whole = located.get(column);
        located.set(column, whole.holding(from, to, Util.readOffsetIndex(in).getPage_locations()));
      }
    }
    return located;
  }

  /** Empty if there is none. A column inside a list is read whole, since it counts entries. */
  private static Range index(RowGroup group, ColumnReader leaf) {
    ColumnChunk chunk = group.getColumns().get(leaf.field().chunk());
    long offset = chunk.getOffset_index_offset();
    return leaf.field().repetition() > 0 || offset <= 0 || chunk.getOffset_index_length() <= 0
        ? new Range(0, 0)
        : new Range(offset, offset + chunk.getOffset_index_length());
  }
}
