package dev.mayfly.formats.parquet;

import dev.mayfly.formats.value.Times;
import dev.mayfly.formats.value.Words;

/**
 * Reads the usual values of a fixed width as longs. Each method stops at the first value that needs
 * more care, and returns how many it read.
 */
final class FixedValues {
  static final int INT96_BYTES = 12;
  static final long JULIAN_DAY_OF_1970 = 2_440_588;

  private static final long MOST_DAYS = Long.MAX_VALUE / Times.MICROS_PER_DAY - 1;

  private FixedValues() {}

  /** Reads integers of 1 to 16 bytes, the most significant first. */
  static int decimals(byte[] bytes, int from, int width, long[] out, int count) {
    int lowAt = Math.max(0, width - Long.BYTES);
    int lowShift = Long.SIZE - Byte.SIZE * (width - lowAt);
    int highShift = Long.SIZE - Byte.SIZE * lowAt;
    for (int index = 0, at = from; index < count; index++, at += width) {
      long low = Long.reverseBytes(Words.at(bytes, at + lowAt)) >> lowShift;
      if (lowAt > 0 && Long.reverseBytes(Words.at(bytes, at)) >> highShift != low >> 63) {
        return index;
      }
      out[index] = low;
    }
    return count;
  }

  /** Reads INT96, which is nanoseconds of the day and then the Julian day, as microseconds. */
  static int times(byte[] bytes, int from, boolean round, long[] out, int count) {
    for (int index = 0, at = from; index < count; index++, at += INT96_BYTES) {
      long nanos = Words.at(bytes, at);
      long day = (int) Words.at(bytes, at + Long.BYTES) - JULIAN_DAY_OF_1970;
      long micros = nanos / 1000;
      boolean plain = nanos >= 0 && nanos < Times.NANOS_PER_DAY && Math.abs(day) < MOST_DAYS;
      if (!plain || (micros * 1000 != nanos && !round)) {
        return index;
      }
      out[index] = day * Times.MICROS_PER_DAY + micros;
    }
    return count;
  }
}
