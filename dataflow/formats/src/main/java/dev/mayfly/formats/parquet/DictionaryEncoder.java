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
  private static final int FIRST_SLOTS = 64;
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  /** The bytes of each value, or zero if each starts with its length. */
  private final int width;

  /** The distinct values in plain encoding, with the end of each after a first zero. */
  private byte[] entries = new byte[Bits.PADDING];

  private int[] ends = new int[FIRST_SLOTS / 2 + 1];
  private int size;

  /** An entry's index plus one, or zero. At most half are in use. */
  private int[] slots = new int[FIRST_SLOTS];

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
    int done = 0;
    for (int at = 0, next; done < count; done++, at = next) {
      next = at + (width > 0 ? width : Integer.BYTES + (int) Words.at(plain, at));
      if (ends[size] + next - at > MOST_BYTES) {
        break;
      }
      indexes[done] = indexOf(plain, at, next - at);
    }
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, size - 1));
    if (done < count || ends[size] - ends[before] + count * bits / Byte.SIZE >= length) {
      givenUp = true;
      size = before;
      return null;
    }
    return pack(indexes, bits);
  }

  private int indexOf(byte[] bytes, int from, int length) {
    int slot = slotOf(bytes, from, length);
    if (slots[slot] > 0) {
      return slots[slot] - 1;
    }
    int end = ends[size] + length;
    if (entries.length < end + Bits.PADDING) {
      entries = Arrays.copyOf(entries, 2 * end + Bits.PADDING);
    }
    System.arraycopy(bytes, from, entries, ends[size], length);
    ends[++size] = end;
    slots[slot] = size;
    if (2 * size == slots.length) {
      ends = Arrays.copyOf(ends, slots.length + 1);
      slots = new int[2 * slots.length];
      for (int index = 0; index < size; index++) {
        slots[slotOf(entries, ends[index], ends[index + 1] - ends[index])] = index + 1;
      }
    }
    return size - 1;
  }

  /** The slot that holds a value, or else the one that should. */
  private int slotOf(byte[] bytes, int from, int length) {
    if (width == Long.BYTES) {
      return slotOf(Words.at(bytes, from));
    }
    int slot = (int) (Words.hash(0, bytes, from, length) >>> 32) & (slots.length - 1);
    for (int entry; (entry = slots[slot]) > 0; slot = (slot + 1) & (slots.length - 1)) {
      if (ends[entry] - ends[entry - 1] == length
          && Words.difference(bytes, from, entries, ends[entry - 1], length) == 0) {
        break;
      }
    }
    return slot;
  }

  private int slotOf(long value) {
    int slot = (int) ((value * GOLDEN) >>> Long.numberOfLeadingZeros(slots.length - 1));
    while (slots[slot] > 0 && Words.at(entries, (slots[slot] - 1) * Long.BYTES) != value) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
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
