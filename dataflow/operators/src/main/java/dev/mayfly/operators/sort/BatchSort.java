package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sorts a batch one key at a time. A key's leading bits and the row's number share a long, so most
 * of the work is a sort of plain longs. Rows that tie go on to the next bits, and at last to {@link
 * RowOrder}.
 */
final class BatchSort {
  /** Up to this many rows are quicker to compare one by one. */
  private static final int FEW = 12;

  /** The bytes of text in one word, whose last byte says how many of them the text has. */
  private static final int WORD_BYTES = Long.BYTES - 1;

  /** Texts that agree this far are compared whole, which bounds the recursion. */
  private static final int MAX_OFFSET = 10 * WORD_BYTES;

  private static final int MAX_KEYS = 16;

  private final Batch batch;
  private final List<SortKey> keys;
  private final RowOrder order;
  private final int[] rows;
  private final long[] words;
  private final int rowBits;

  private BatchSort(Batch batch, List<SortKey> keys) {
    this.batch = batch;
    this.keys = keys;
    this.order = new RowOrder(keys);
    this.rows = IntStream.range(0, batch.size()).toArray();
    this.words = new long[rows.length];
    this.rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length);
  }

  /** The numbers of the rows, in the order of {@link RowOrder}. */
  static int[] sort(Batch batch, List<SortKey> keys) {
    BatchSort sort = new BatchSort(batch, keys);
    sort.byKey(0, batch.size(), 0);
    return sort.rows;
  }

  /** Sorts a range of rows that agree in the keys before this one. */
  private void byKey(int from, int to, int index) {
    if (to - from <= FEW
        || index == Math.min(MAX_KEYS, keys.size())
        || batch.column(keys.get(index).column()).highs() != null) {
      byComparing(from, to);
      return;
    }
    SortKey key = keys.get(index);
    Vector values = batch.column(key.column());
    int middle = from;
    for (int at = from; at < to; at++) {
      int row = rows[at];
      if (values.isNull(row) == key.nullsFirst()) {
        rows[at] = rows[middle];
        rows[middle++] = row;
      }
    }
    byKey(key.nullsFirst() ? from : middle, key.nullsFirst() ? middle : to, index + 1);
    byWord(key.nullsFirst() ? middle : from, key.nullsFirst() ? to : middle, index, 0);
  }

  /** Sorts a range whose key is not null, and agrees in the bytes of text before an offset. */
  private void byWord(int from, int to, int index, int offset) {
    if (to - from <= FEW || offset > MAX_OFFSET) {
      byComparing(from, to);
      return;
    }
    Vector values = batch.column(keys.get(index).column());
    int dropped = sortWords(from, to, values, keys.get(index).descending(), offset);
    for (int start = from, end = from; start < to; start = end) {
      while (end < to && words[end] >> rowBits == words[start] >> rowBits) {
        end++;
      }
      if (dropped > 0) {
        byWord(start, end, index, offset);
      } else if (values.isText() && bytesFrom(values, rows[start], offset) >= WORD_BYTES) {
        byWord(start, end, index, offset + WORD_BYTES);
      } else {
        byKey(start, end, index + 1);
      }
    }
  }

  /** Sorts by as many bits of the words as fit beside a row's number. Returns how many did not. */
  private int sortWords(int from, int to, Vector values, boolean descending, int offset) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int at = from; at < to; at++) {
      words[at] = word(values, rows[at], offset) ^ (descending ? -1 : 0);
      least = Math.min(least, words[at]);
      greatest = Math.max(greatest, words[at]);
    }
    int dropped = Math.max(0, rowBits + 1 - Long.numberOfLeadingZeros(greatest - least));
    for (int at = from; at < to; at++) {
      words[at] = (((words[at] - least) >>> dropped) << rowBits) | rows[at];
    }
    Arrays.sort(words, from, to);
    for (int at = from; at < to; at++) {
      rows[at] = (int) (words[at] & ((1L << rowBits) - 1));
    }
    return dropped;
  }

  /** A long that compares as the value does, or as some bytes of a text do. */
  private static long word(Vector values, int row, int offset) {
    if (values.isText()) {
      int start = values.offsets()[row] + offset;
      int size = Math.min(WORD_BYTES, bytesFrom(values, row, offset));
      long word = size;
      for (int at = 0; at < size; at++) {
        word |= (values.bytes()[start + at] & 0xFFL) << (Byte.SIZE * (WORD_BYTES - at));
      }
      return word ^ Long.MIN_VALUE;
    } else if (values.type().isFloating()) {
      long bits = Double.doubleToLongBits(values.getDouble(row) + 0.0);
      return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }
    return values.getLong(row);
  }

  private static int bytesFrom(Vector texts, int row, int offset) {
    return texts.offsets()[row + 1] - texts.offsets()[row] - offset;
  }

  private void byComparing(int from, int to) {
    if (to - from > FEW) {
      int[] sorted =
          Arrays.stream(rows, from, to)
              .boxed()
              .sorted((left, right) -> order.compare(batch, left, batch, right))
              .mapToInt(Integer::intValue)
              .toArray();
      System.arraycopy(sorted, 0, rows, from, sorted.length);
      return;
    }
    for (int next = from + 1; next < to; next++) {
      int row = rows[next];
      int at = next;
      for (; at > from && order.compare(batch, rows[at - 1], batch, row) > 0; at--) {
        rows[at] = rows[at - 1];
      }
      rows[at] = row;
    }
  }
}
