package dev.mayfly.api.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Appends many rows of one vector to another of the same type. */
final class RowCopies {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private RowCopies() {}

  /** Appends the rows {@code rows[from..to)}. */
  static void gather(Vector in, int[] rows, int from, int to, Vector out) {
    if (isAllEmpty(in)) {
      out.appendEmpty(to - from);
      return;
    }
    if (in.highs() != null || out.highs() != null) {
      for (int index = from; index < to; index++) {
        out.appendFrom(in, rows[index]);
      }
      return;
    }
    int shift = out.size() - from;
    out.resize(to + shift);
    boolean[] nulls = in.nulls();
    if (nulls != null) {
      gatherNulls(nulls, rows, from, to, out, shift);
    }
    if (in.isText()) {
      gatherText(in, rows, from, to, out, shift);
    } else {
      long[] values = in.longs();
      long[] copies = out.longs();
      for (int index = from; index < to; index++) {
        copies[index + shift] = values[rows[index]];
      }
    }
  }

  private static void gatherNulls(
      boolean[] nulls, int[] rows, int from, int to, Vector out, int shift) {
    int index = from;
    while (index < to && !nulls[rows[index]]) {
      index++;
    }
    if (index < to) {
      for (boolean[] copies = out.nullFlags(); index < to; index++) {
        copies[index + shift] = nulls[rows[index]];
      }
    }
  }

  private static void gatherText(Vector in, int[] rows, int from, int to, Vector out, int shift) {
    byte[] text = in.bytes();
    int[] starts = in.offsets();
    int[] ends = out.offsets();
    byte[] copies = out.bytes();
    int end = ends[from + shift];
    for (int index = from; index < to; index++) {
      int start = starts[rows[index]];
      int length = starts[rows[index] + 1] - start;
      if (length > copies.length - Vector.PADDING - end) {
        out.reserveBytes(Math.addExact(end, length));
        copies = out.bytes();
      }
      // Most values are short, and their lengths can't be predicted.
      if (length <= Vector.PADDING) {
        WORDS.set(copies, end, (long) WORDS.get(text, start));
        WORDS.set(copies, end + Long.BYTES, (long) WORDS.get(text, start + Long.BYTES));
      } else {
        System.arraycopy(text, start, copies, end, length);
      }
      end += length;
      ends[index + shift + 1] = end;
    }
  }

  /** Appends the rows {@code [from, to)}. */
  static void range(Vector in, int from, int to, Vector out) {
    if (isAllEmpty(in)) {
      out.appendEmpty(to - from);
      return;
    }
    if (in.highs() != null || out.highs() != null) {
      for (int row = from; row < to; row++) {
        out.appendFrom(in, row);
      }
      return;
    }
    int shift = out.size() - from;
    out.resize(to + shift);
    if (in.isText()) {
      int[] starts = in.offsets();
      int[] ends = out.offsets();
      int start = starts[from];
      int end = ends[from + shift];
      out.reserveBytes(Math.addExact(end, starts[to] - start));
      System.arraycopy(in.bytes(), start, out.bytes(), end, starts[to] - start);
      for (int row = from + 1; row <= to; row++) {
        ends[row + shift] = starts[row] - start + end;
      }
    } else {
      System.arraycopy(in.longs(), from, out.longs(), from + shift, to - from);
    }
    boolean[] nulls = in.nulls();
    for (int row = from; nulls != null && row < to; row++) {
      if (nulls[row]) {
        out.setNull(row + shift);
      }
    }
  }

  private static boolean isAllEmpty(Vector in) {
    return in.isText() && in.nulls() == null && in.offsets()[in.size()] == 0;
  }
}
