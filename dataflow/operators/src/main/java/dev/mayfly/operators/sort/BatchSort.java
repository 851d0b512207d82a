package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.formats.value.Words;
import dev.mayfly.operators.expression.Comparing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sorts a batch. The leading bits of the keys and the row's number share a long, so most of the
 * work is a sort of plain longs. Rows that tie go on to the next bits, and at last to {@link
 * RowOrder}.
 */
public final class BatchSort {
  /** Up to this many rows are quicker to compare one by one. */
  private static final int FEW = 12;

  /** The bytes of text in one word, whose last byte says how many of them the text has. */
  private static final int WORD_BYTES = Long.BYTES - 1;

  /** Texts that agree this far are compared whole, which bounds the recursion. */
  private static final int MAX_OFFSET = 10 * WORD_BYTES;

  private static final int MAX_KEYS = 16;

  private final Batch batch;
  private final List<SortKey> keys;
  private final int givenKeys;
  private final RowOrder order;
  private final int[] rows;
  private final long[] words;
  private final long[] ofOneKey;
  private final int rowBits;

  private BatchSort(Batch batch, List<SortKey> keys) {
    this.batch = batch;
    this.keys = withTies(batch, keys);
    this.givenKeys = keys.size();
    this.order = new RowOrder(keys);
    this.rows = IntStream.range(0, batch.size()).toArray();
    this.words = new long[rows.length];
    this.ofOneKey = new long[rows.length];
    this.rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length);
  }

  /**
   * Adds the columns that break ties, for as long as their values tie only if they are the same.
   */
  private static List<SortKey> withTies(Batch batch, List<SortKey> keys) {
    List<SortKey> all = new ArrayList<>(keys);
    for (int column = 0; column < batch.width() && all.size() < MAX_KEYS; column++) {
      Type type = batch.column(column).type();
      if (type.isFloating() || type.isZoned()) {
        break;
      }
      all.add(new SortKey(column, false, false));
    }
    return all;
  }

  /** The numbers of the rows, in the order of {@link RowOrder}. */
  public static int[] sort(Batch batch, List<SortKey> keys) {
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
    if (values.nulls() == null) {
      byWord(from, to, index, 0);
      return;
    }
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
    Arrays.fill(words, from, to, 0);
    int last = index;
    int spare = pack(from, to, keys.get(index), offset, Long.SIZE - 1 - rowBits);
    while (spare > 0 && !column(last).isText() && canFollow(last + 1)) {
      spare = pack(from, to, keys.get(++last), 0, spare);
    }
    sortWords(from, to);
    for (int start = from, end = from; start < to; start = end) {
      while (end < to && words[end] >> rowBits == words[start] >> rowBits) {
        end++;
      }
      if (end - start == 1) {
        continue;
      }
      if (spare < 0) {
        byWord(start, end, last, offset);
      } else if (column(last).isText()
          && bytesFrom(column(last), rows[start], offset) >= WORD_BYTES) {
        byWord(start, end, last, offset + WORD_BYTES);
      } else {
        byKey(start, end, last + 1);
      }
    }
  }

  private Vector column(int key) {
    return batch.column(keys.get(key).column());
  }

  /** Whether a key's bits alone give its order, so that they can follow another's in a word. */
  private boolean canFollow(int key) {
    return key < Math.min(MAX_KEYS, keys.size())
        && key != givenKeys
        && column(key).nulls() == null
        && column(key).highs() == null;
  }

  /**
   * Appends as many of a key's leading bits to the words as they have room for. Returns the room
   * that is left, which is negative if some did not fit.
   */
  private int pack(int from, int to, SortKey key, int offset, int room) {
    load(from, to, batch.column(key.column()), offset);
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int at = from; at < to; at++) {
      least = Math.min(least, ofOneKey[at]);
      greatest = Math.max(greatest, ofOneKey[at]);
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    int kept = Math.min(bits, room);
    // Inverting the bits reverses the order.
    long flip = key.descending() ? -1 : 0;
    long first = key.descending() ? ~greatest : least;
    for (int at = from; at < to; at++) {
      words[at] = (words[at] << kept) | (((ofOneKey[at] ^ flip) - first) >>> (bits - kept));
    }
    return room - bits;
  }

  private void sortWords(int from, int to) {
    for (int at = from; at < to; at++) {
      words[at] = (words[at] << rowBits) | rows[at];
    }
    Arrays.sort(words, from, to);
    for (int at = from; at < to; at++) {
      rows[at] = (int) (words[at] & ((1L << rowBits) - 1));
    }
  }

  /** Loads longs that compare as the values do, or as some bytes of each text do. */
  private void load(int from, int to, Vector values, int offset) {
    long[] longs = values.longs();
    if (values.isText()) {
      byte[] text = values.bytes();
      int[] starts = values.offsets();
      for (int at = from; at < to; at++) {
        int start = starts[rows[at]] + offset;
        int size = Math.min(WORD_BYTES, starts[rows[at] + 1] - start);
        ofOneKey[at] = (Long.reverseBytes(Words.first(text, start, size)) | size) ^ Long.MIN_VALUE;
      }
    } else if (values.type().isFloating()) {
      for (int at = from; at < to; at++) {
        ofOneKey[at] = Comparing.rank(longs[rows[at]]);
      }
    } else {
      for (int at = from; at < to; at++) {
        ofOneKey[at] = longs[rows[at]];
      }
    }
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
