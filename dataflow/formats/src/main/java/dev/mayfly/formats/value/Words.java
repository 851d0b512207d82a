package dev.mayfly.formats.value;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Handles eight bytes at a time. */
public final class Words {
  /** Times a byte, gives a word of eight such bytes. */
  public static final long ONES = 0x0101010101010101L;

  public static final long HIGH_BITS = 0x8080808080808080L;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final long SCRAMBLE = 0xD6E8FEB86659FD93L;
  private static final long[] LOW_MASKS = masks(0);
  private static final long[] HIGH_MASKS = masks(Long.BYTES);

  private Words() {}

  /** For each length of a run, which bits of the word at an offset belong to it. */
  private static long[] masks(int offset) {
    long[] masks = new long[2 * Long.BYTES + 1];
    for (int length = offset + 1; length < masks.length; length++) {
      masks[length] = masks[length - 1] << Byte.SIZE | 0xff;
    }
    return masks;
  }

  /** Returns eight bytes, the first in the lowest bits. */
  public static long at(byte[] bytes, int index) {
    return (long) LONGS.get(bytes, index);
  }

  public static void put(byte[] bytes, int index, long word) {
    LONGS.set(bytes, index, word);
  }

  /** The first word of a run of up to 16 bytes, with zeros for what lies past the run. */
  public static long first(byte[] bytes, int index, int count) {
    return at(bytes, index) & LOW_MASKS[count];
  }

  /** Finds a byte in a run, or returns the run's end. It reads up to 8 bytes past that. */
  public static int indexOf(byte[] bytes, int from, int to, byte wanted) {
    for (int at = from; at < to; at += Long.BYTES) {
      long word = at(bytes, at) ^ (ONES * (wanted & 0xff));
      long found = (word - ONES) & ~word & HIGH_BITS;
      if (found != 0) {
        return Math.min(to, at + (Long.numberOfTrailingZeros(found) >>> 3));
      }
    }
    return to;
  }

  /** Returns zero if two runs of bytes are equal. It reads up to 16 bytes past their ends. */
  public static long difference(byte[] left, int leftAt, byte[] right, int rightAt, int length) {
    long bits = 0;
    int done = 0;
    for (; length - done > 16; done += 16) {
      bits |= at(left, leftAt + done) ^ at(right, rightAt + done);
      bits |= at(left, leftAt + done + 8) ^ at(right, rightAt + done + 8);
    }
    long low = at(left, leftAt + done) ^ at(right, rightAt + done);
    long high = at(left, leftAt + done + 8) ^ at(right, rightAt + done + 8);
    return bits | (low & LOW_MASKS[length - done]) | (high & HIGH_MASKS[length - done]);
  }

  /**
   * Adds a run of bytes to a hash. It reads up to 16 bytes past the run's end, so that a short one
   * has no branch that depends on its length.
   */
  public static long hash(long seed, byte[] bytes, int from, int length) {
    long hash = seed + length * GOLDEN;
    int at = from;
    int left = length;
    for (; left > 16; at += 16, left -= 16) {
      hash = join(hash, at(bytes, at), at(bytes, at + 8));
    }
    return join(hash, first(bytes, at, left), at(bytes, at + 8) & HIGH_MASKS[left]);
  }

  /** The hash of one word. */
  public static long scramble(long word) {
    return join(0, word, 0);
  }

  private static long join(long hash, long first, long second) {
    return fold(fold(hash + first, GOLDEN) + second, SCRAMBLE);
  }

  /** Joins the two halves of a 128-bit product, in which every bit of the value has a part. */
  private static long fold(long value, long factor) {
    return (value * factor) ^ Math.multiplyHigh(value, factor);
  }

  /** Copies forwards, in pairs of words. It reads and writes up to 16 bytes more than asked. */
  public static void copy(byte[] source, int from, byte[] target, int to, int length) {
    copyPair(source, from, target, to);
    if (length > 16) {
      copyPair(source, from + 16, target, to + 16);
      if (length > 32) {
        copyPair(source, from + 32, target, to + 32);
        for (int done = 48; done < length; done += 16) {
          copyPair(source, from + done, target, to + done);
        }
      }
    }
  }

  private static void copyPair(byte[] source, int from, byte[] target, int to) {
    put(target, to, at(source, from));
    put(target, to + 8, at(source, from + 8));
  }

  /** Returns the eight decimal digits of a value, one in each byte and the first in the lowest. */
  static long spread(int value) {
    // Each step halves every group, and divides by multiplying: 10486 / 2^20 and 103 / 2^10.
    long fours = value / 10_000 | (long) (value % 10_000) << 32;
    long hundreds = ((fours * 10_486) >>> 20) & 0x0000007f0000007fL;
    long pairs = hundreds | (fours - hundreds * 100) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
    return tens | (pairs - tens * 10) << 8;
  }

  /** Returns the value of one to eight digits at the start of a word, or -1 if one is no digit. */
  static long digits(long word, int count) {
    long value = (word ^ (ONES * '0')) << (Long.SIZE - count * Byte.SIZE);
    return beyondNine(value) == 0 ? addUp(value) : -1;
  }

  /** Zero unless some byte of the word is more than nine. */
  static long beyondNine(long word) {
    return ((word + ONES * (0x7f - 9)) | word) & HIGH_BITS;
  }

  /** The reverse of {@link #spread}. */
  static long addUp(long digits) {
    // Each step joins neighbours: into pairs, then fours, then all eight.
    long value = ((digits * (10 << 8 | 1)) >>> 8) & 0x00ff00ff00ff00ffL;
    value = ((value * (100 << 16 | 1)) >>> 16) & 0x0000ffff0000ffffL;
    return (value * (10_000L << 32 | 1)) >>> 32;
  }
}
