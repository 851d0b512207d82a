package dev.mayfly.formats.parquet;

import dev.mayfly.formats.file.Share;
import java.math.BigInteger;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;

/**
 * Says which row of a file each position stands for.
 *
 * <p>The plan cuts without reading footers. Each of its cuts moves to the nearest place where two
 * row groups meet, if one is within reach, and otherwise falls on a row inside a group. The rows
 * between two such cuts are spread evenly over the positions between them. So wherever a task is
 * split later, each piece has rows in proportion to its width.
 */
final class RowPositions {
  private final Share share;
  private final long firstRow;
  private final long rows;

  RowPositions(List<RowGroup> groups, long fileSize, Share share) {
    this.share = share;
    firstRow = plannedRow(groups, fileSize, share.from(), share.reach());
    rows = plannedRow(groups, fileSize, share.to(), share.reach()) - firstRow;
  }

  /** The first row that belongs to this position or to a later one. */
  long rowAt(long position) {
    long width = share.to() - share.from();
    return firstRow + scale(Math.clamp(position - share.from(), 0, width), rows, width);
  }

  /** A position at or after those of all the rows before this one. */
  long positionOf(long row) {
    long left = Math.clamp(firstRow + rows - row, 0, rows);
    return share.to() - scale(left, share.to() - share.from(), rows);
  }

  /**
   * Lays the groups end to end by their sizes, and stretches them over the file. That is close to
   * their true offsets, and ascends whatever a writer put in the optional offset fields.
   */
  private static long plannedRow(List<RowGroup> groups, long fileSize, long cut, long reach) {
    long total = groups.stream().mapToLong(RowPositions::size).sum();
    long offset = scale(cut, total, fileSize);
    long row = 0;
    for (int index = 0; index < groups.size(); index++) {
      long size = size(groups.get(index));
      long rows = Math.max(0, groups.get(index).getNum_rows());
      if (offset < size) {
        // A cut that moved to the file's edge would leave positions that stand for no row.
        long back = index > 0 ? offset : Long.MAX_VALUE;
        long on = index + 1 < groups.size() ? size - offset : Long.MAX_VALUE;
        if (cut == 0 || Math.min(back, on) >= reach) {
          return row + scale(offset, rows, size);
        }
        return back <= on ? row : Math.addExact(row, rows);
      }
      offset -= size;
      row = Math.addExact(row, rows);
    }
    return row;
  }

  static long size(RowGroup group) {
    long size = 0;
    for (ColumnChunk chunk : group.getColumns()) {
      size += chunk.isSetMeta_data() ? chunk.getMeta_data().getTotal_compressed_size() : 0;
    }
    return Math.max(1, size);
  }

  /** Returns {@code value * times / per}, rounded down. */
  private static long scale(long value, long times, long per) {
    if (value == 0) {
      return 0;
    }
    return Math.multiplyHigh(value, times) == 0 && value * times >= 0
        ? value * times / per
        : BigInteger.valueOf(value)
            .multiply(BigInteger.valueOf(times))
            .divide(BigInteger.valueOf(per))
            .longValueExact();
  }
}
