package dev.mayfly.api.data;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rows held as one vector for each column. It counts its rows itself, since it may have no columns:
 * whoever fills the vectors then calls {@link #setSize}.
 */
public final class Batch {
  /** The usual number of rows, chosen so that a few columns stay in the processor's cache. */
  public static final int ROWS = 2048;

  /** The size past which a batch of wide rows should end early. */
  public static final int BYTES = 1 << 20;

  private final Vector[] columns;
  private int size;

  /** An empty batch. */
  public Batch(List<Type> types) {
    columns = new Vector[types.size()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = new Vector(types.get(index));
    }
  }

  /** A view of existing vectors. */
  public Batch(Vector[] columns, int size) {
    this.columns = columns;
    this.size = size;
  }

  public int size() {
    return size;
  }

  public void setSize(int rows) {
    size = rows;
  }

  /** The same vectors, and one more after them. */
  public Batch with(Vector last) {
    Vector[] all = Arrays.copyOf(columns, columns.length + 1);
    all[columns.length] = last;
    return new Batch(all, size);
  }

  /** The number of columns. */
  public int width() {
    return columns.length;
  }

  public Vector column(int index) {
    return columns[index];
  }

  /** A new, empty batch with the same types. */
  public Batch emptyCopy() {
    Vector[] empty = new Vector[columns.length];
    for (int index = 0; index < empty.length; index++) {
      empty[index] = new Vector(columns[index].type());
    }
    return new Batch(empty, 0);
  }

  /** A view of some of the columns. */
  public Batch select(int[] indexes) {
    Vector[] chosen = new Vector[indexes.length];
    for (int index = 0; index < chosen.length; index++) {
      chosen[index] = columns[indexes[index]];
    }
    return new Batch(chosen, size);
  }

  /**
   * How many of {@code count} rows make the next batch, given the bytes of each by its place among
   * them. It takes at least one, if there is one.
   */
  public static int fitting(int count, IntToLongFunction bytes) {
    int most = Math.min(count, ROWS);
    int rows = 0;
    for (long total = 0; rows < most && total < BYTES; rows++) {
      total += bytes.applyAsLong(rows);
    }
    return rows;
  }

  /**
   * How many rows to put in a batch, if {@code rows} of them take {@code bytes} and all are alike.
   */
  public static int rowsThatFit(long bytes, int rows) {
    return Math.clamp((long) BYTES * rows / Math.max(1, bytes), 1, ROWS);
  }

  /** Empties the batch and keeps its arrays. */
  public void clear() {
    for (Vector column : columns) {
      column.clear();
    }
    size = 0;
  }

  /** The heap that the vectors take. */
  public long retainedBytes() {
    long total = 0;
    for (Vector column : columns) {
      total += column.retainedBytes();
    }
    return total;
  }

  /** The bytes that the rows take, without spare capacity. */
  public long usedBytes() {
    long total = 0;
    for (Vector column : columns) {
      total += column.usedBytes();
    }
    return total;
  }

  /** The part of {@link #usedBytes} that one row takes. */
  public long bytesOf(int row) {
    long total = 0;
    for (Vector column : columns) {
      total += column.bytesOf(row);
    }
    return total;
  }

  /** Replaces the rows with the first of {@code rows[from..to)} that are {@link #fitting}. */
  public void fill(Batch source, int[] rows, int from, int to) {
    clear();
    int count = Math.min(to - from, ROWS);
    if (source.usedBytes() >= BYTES && source.bytesOf(rows, from, from + count) >= BYTES) {
      count = fitting(count, at -> source.bytesOf(rows[from + at]));
    }
    appendRows(source, rows, from, from + count);
  }

  /** Adding up a column at a time is far quicker than a row at a time. */
  private long bytesOf(int[] rows, int from, int to) {
    long total = 0;
    for (Vector column : columns) {
      if (column.isText()) {
        int[] offsets = column.offsets();
        for (int at = from; at < to && total < BYTES; at++) {
          total += Integer.BYTES + (long) offsets[rows[at] + 1] - offsets[rows[at]];
        }
      } else {
        total += column.bytesOf(0) * (to - from);
      }
    }
    return total;
  }

  /** Appends the rows {@code rows[from..to)} of another batch with the same types. */
  public void appendRows(Batch source, int[] rows, int from, int to) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendRows(source.columns[index], rows, from, to);
    }
    size += to - from;
  }

  /** Appends the rows {@code [from, to)} of another batch with the same types. */
  public void appendRange(Batch source, int from, int to) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendRange(source.columns[index], from, to);
    }
    size += to - from;
  }

  /** Appends a row by position. If it throws, as {@link Vector#append} does, nothing is added. */
  public void append(Row row) {
    if (row.size() != columns.length) {
      throw new IllegalArgumentException("Expected " + columns.length + " values but got " + row);
    }
    try {
      for (int index = 0; index < columns.length; index++) {
        columns[index].append(row.get(index));
      }
    } catch (RuntimeException | Error e) {
      for (Vector column : columns) {
        column.resize(size);
      }
      throw e;
    }
    size++;
  }

  /** Copies out one row, with the schema's names. */
  public Row row(Schema schema, int row) {
    @Nullable Object[] values = new Object[columns.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = columns[index].get(row);
    }
    return new Row(schema, values);
  }
}
