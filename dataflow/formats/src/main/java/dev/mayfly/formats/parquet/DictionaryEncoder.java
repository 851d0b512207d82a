package dev.mayfly.formats.parquet;

import dev.mayfly.formats.value.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns the plain pages of one column chunk into indexes of its distinct values. It gives up for
 * the rest of the chunk once a page would not shrink, or the values outgrow their limit.
 */
final class DictionaryEncoder {
  private static final int MOST_BYTES = 1 << 20;

  /** So many values are looked up at a time. */
  private static final int STRIDE = 64;

  /** No more entries than this fit, since few values have under three bytes. */
  private static final int INDEX_MASK = (1 << 19) - 1;

  private static final int SPARSE_SLOTS = 1 << 13;
  private static final int SLOTS_IF_SPARSE = 8;

  /** The bytes of each value, or zero if each starts with its length. */
  private final int width;

  /** The distinct values in plain encoding, with the end of each after a first zero. */
  private byte[] entries = new byte[Bits.PADDING];

  private int[] ends = {0};
  private int size;

  /** Some bits of an entry's hash and its index plus one, or zero. At most half are in use. */
  private int[] slots = {};

  private boolean givenUp;

  DictionaryEncoder(int width) {
    this.width = width;
  }

  int size() {
    return size;
  }

  /** The body of the dictionary's page. */
  ByteBuffer entries() {
    return ByteBuffer.wrap(entries, 0, ends[size]);
  }

  /** Encodes the {@code count} values at the start of a padded array, or returns null. */
  @Nullable ByteBuffer encode(byte[] plain, int length, int count) {
    if (givenUp || count == 0) {
      return null;
    }
    int before = size;
    int[] indexes = new int[count];
    int[] starts = new int[STRIDE + 1];
    long[] hashes = new long[STRIDE];
    int done = 0;
    for (boolean fits = true; fits && done < count; ) {
      int wanted = Math.min(STRIDE, count - done);
      reserve(size + wanted);
      hash(plain, wanted, starts, hashes);
      touch(hashes, wanted, indexes, done);
      int found = find(plain, wanted, starts, hashes, indexes, done);
      fits = found == wanted;
      done += found;
      starts[0] = starts[wanted];
    }
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, size - 1));
    if (done < count || ends[size] - ends[before] + count * bits / Byte.SIZE >= length) {
      givenUp = true;
      size = before;
      return null;
    }
    return pack(indexes, bits);
  }

  /** Finds the ends and the hashes of so many values, from the first of the starts. */
  private void hash(byte[] plain, int count, int[] starts, long[] hashes) {
    int at = starts[0];
    for (int value = 0; value < count; value++) {
      int length = width > 0 ? width : Integer.BYTES + (int) Words.at(plain, at);
      hashes[value] = hashOf(plain, at, length);
      at += length;
      starts[value + 1] = at;
    }
  }

  /** One multiplication would crowd some steps between numbers into a few long runs of slots. */
  private long hashOf(byte[] bytes, int from, int length) {
    return width == Long.BYTES
        ? Words.scramble(Words.at(bytes, from))
        : Words.hash(0, bytes, from, length);
  }

  /** With no branch in it, this loop has many cache misses in flight. Its result is not used. */
  private void touch(long[] hashes, int count, int[] scratch, int first) {
    int[] table = slots;
    for (int value = 0; value < count; value++) {
      scratch[first + value] = table[(int) (hashes[value] >>> Integer.SIZE) & (table.length - 1)];
    }
  }

  /** Writes the values' indexes, and returns how many came before the dictionary was full. */
  private int find(byte[] plain, int count, int[] starts, long[] hashes, int[] indexes, int first) {
    int[] table = slots;
    int mask = table.length - 1;
    for (int value = 0; value < count; value++) {
      int from = starts[value];
      int length = starts[value + 1] - from;
      if (ends[size] + length > MOST_BYTES) {
        return value;
      }
      int tag = (int) hashes[value] & ~INDEX_MASK;
      int at = (int) (hashes[value] >>> Integer.SIZE) & mask;
      int slot = table[at];
      while (slot != 0 && ((slot & ~INDEX_MASK) != tag || !holds(slot, plain, from, length))) {
        at = (at + 1) & mask;
        slot = table[at];
      }
      if (slot == 0) {
        append(plain, from, length);
        slot = tag | size;
        table[at] = slot;
      }
      indexes[first + value] = (slot & INDEX_MASK) - 1;
    }
    return count;
  }

  private boolean holds(int slot, byte[] bytes, int from, int length) {
    int index = (slot & INDEX_MASK) - 1;
    if (width == Long.BYTES) {
      return Words.at(entries, index * Long.BYTES) == Words.at(bytes, from);
    }
    return ends[index + 1] - ends[index] == length
        && Words.difference(bytes, from, entries, ends[index], length) == 0;
  }

  private void append(byte[] bytes, int from, int length) {
    int end = ends[size] + length;
    if (entries.length < end + Bits.PADDING) {
      entries = Arrays.copyOf(entries, 2 * end + Bits.PADDING);
    }
    System.arraycopy(bytes, from, entries, ends[size], length);
    ends[++size] = end;
  }

  /** Makes room for this many entries in all. */
  private void reserve(int count) {
    if (count >= ends.length) {
      ends = Arrays.copyOf(ends, 2 * count);
    }
    // Where it costs little memory, fewer slots are used, so that fewer branches are mispredicted.
    int wanted = Math.max(2 * count, Math.min(SPARSE_SLOTS, SLOTS_IF_SPARSE * size));
    if (wanted <= slots.length) {
      return;
    }
    slots = new int[Integer.highestOneBit(2 * wanted - 1)];
    int mask = slots.length - 1;
    for (int index = 0; index < size; index++) {
      long hash = hashOf(entries, ends[index], ends[index + 1] - ends[index]);
      int at = (int) (hash >>> Integer.SIZE) & mask;
      while (slots[at] != 0) {
        at = (at + 1) & mask;
      }
      slots[at] = ((int) hash & ~INDEX_MASK) | (index + 1);
    }
  }

  /** Their width, and one bit-packed run. */
  private static ByteBuffer pack(int[] indexes, int bits) {
    int groups = Math.ceilDiv(indexes.length, Byte.SIZE);
    ByteBuffer out = ColumnWriter.littleEndian(groups * bits + Bits.PADDING).put((byte) bits);
    Bits.putVarint(out, groups << 1 | 1);
    int end = out.position() + groups * bits;
    long pending = 0;
    int held = 0;
    for (int index : indexes) {
      pending |= (long) index << held;
      held += bits;
      if (held >= Integer.SIZE) {
        out.putInt((int) pending);
        pending >>>= Integer.SIZE;
        held -= Integer.SIZE;
      }
    }
    return out.putInt((int) pending).position(end).flip();
  }
}
