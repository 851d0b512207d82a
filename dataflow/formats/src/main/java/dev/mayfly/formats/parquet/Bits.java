package dev.mayfly.formats.parquet;

import dev.mayfly.formats.value.Words;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The integer packings that Parquet's encodings are built from. */
final class Bits {
  /** Bytes that must follow a page in its array, so that any value can be loaded in words. */
  static final int PADDING = 48;

  static final int IN_ONE_LOAD = 57;

  private Bits() {}

  /** Returns a buffer's array, in which the buffer's positions are valid indexes. */
  static byte[] array(ByteBuffer buffer) {
    if (buffer.arrayOffset() != 0) {
      throw new IllegalStateException("Pages are wrapped, never sliced");
    }
    return buffer.array();
  }

  /** Returns at least {@link #IN_ONE_LOAD} bits, starting at a bit offset. */
  static long at(byte[] bytes, long bit) {
    return Words.at(bytes, (int) (bit >>> 3)) >>> (bit & 7);
  }

  /** Returns a value of up to 64 bits. */
  static long unpack(byte[] bytes, long bit, int width) {
    long value = (at(bytes, bit) & 0xffffffffL) | (width > 32 ? at(bytes, bit + 32) << 32 : 0);
    return width == Long.SIZE ? value : value & ((1L << width) - 1);
  }

  /** Unpacks values of up to 32 bits into {@code out[from, to)}. */
  static void unpack(byte[] bytes, long firstBit, int width, int[] out, int from, int to) {
    int done;
    if (8 * width <= IN_ONE_LOAD) {
      done = unpackEights(bytes, firstBit, width, out, from, to);
    } else if (4 * width <= IN_ONE_LOAD) {
      done = unpackFours(bytes, firstBit, width, out, from, to);
    } else if (2 * width <= IN_ONE_LOAD) {
      done = unpackTwos(bytes, firstBit, width, out, from, to);
    } else {
      done = from;
    }
    for (; done < to; done++) {
      out[done] = (int) unpack(bytes, firstBit + (long) (done - from) * width, width);
    }
  }

  private static int unpackEights(
      byte[] bytes, long first, int width, int[] out, int from, int to) {
    int index = from;
    for (long bit = first; index < to - 7; index += 8, bit += 8L * width) {
      putFour(putFour(at(bytes, bit), width, out, index), width, out, index + 4);
    }
    return index;
  }

  private static int unpackFours(byte[] bytes, long first, int width, int[] out, int from, int to) {
    int index = from;
    for (long bit = first; index < to - 3; index += 4, bit += 4L * width) {
      putFour(at(bytes, bit), width, out, index);
    }
    return index;
  }

  private static int unpackTwos(byte[] bytes, long first, int width, int[] out, int from, int to) {
    int index = from;
    for (long bit = first; index < to - 1; index += 2, bit += 2L * width) {
      putTwo(at(bytes, bit), width, out, index);
    }
    return index;
  }

  /** Stores the lowest values of a word, and returns the rest of it. */
  private static long putFour(long word, int width, int[] out, int index) {
    return putTwo(putTwo(word, width, out, index), width, out, index + 2);
  }

  private static long putTwo(long word, int width, int[] out, int index) {
    int mask = (1 << width) - 1;
    long second = word >>> width;
    out[index] = (int) word & mask;
    out[index + 1] = (int) second & mask;
    return second >>> width;
  }

  static long varint(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte b = in.get();
      value |= (b & 0x7fL) << shift;
      if (b >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("an integer has more than 64 bits");
  }

  static void putVarint(ByteBuffer out, int value) {
    int rest = value;
    for (; rest > 0x7f; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  static long zigzag(ByteBuffer in) {
    long value = varint(in);
    return (value >>> 1) ^ -(value & 1);
  }

  /** Moves past some bytes, and returns where they start. */
  static int skip(ByteBuffer in, long length) {
    if (length < 0 || length > in.remaining()) {
      throw new IllegalArgumentException("a value runs past the end of its page");
    }
    int start = in.position();
    in.position(start + (int) length);
    return start;
  }

  /** Moves past some bytes, and returns them as a buffer with the same array and indexes. */
  static ByteBuffer section(ByteBuffer in, int length) {
    return ByteBuffer.wrap(array(in), skip(in, length), length).order(ByteOrder.LITTLE_ENDIAN);
  }
}
