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

  private Words() {}

  /** Returns eight bytes, the first in the lowest bits. */
  public static long at(byte[] bytes, int index) {
    return (long) LONGS.get(bytes, index);
  }

  /** Returns the value of one to eight digits at the start of a word, or -1 if one is no digit. */
  static long digits(long word, int count) {
    long value = (word ^ (ONES * '0')) << (Long.SIZE - count * Byte.SIZE);
    if ((((value + ONES * (0x7f - 9)) | value) & HIGH_BITS) != 0) {
      return -1;
    }
    // Each step joins neighbours: into pairs, then fours, then all eight.
    value = (value * 10 + (value >>> 8)) & 0x00ff00ff00ff00ffL;
    value = (value * 100 + (value >>> 16)) & 0x0000ffff0000ffffL;
    return (value * 10_000 + (value >>> 32)) & 0xffffffffL;
  }
}
