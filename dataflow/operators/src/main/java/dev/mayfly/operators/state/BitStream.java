package dev.mayfly.operators.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes bits to an array, or reads them back. Either needs eight spare bytes after the last. */
final class BitStream {
  /** The widest of the numbers in a {@link #writeSeries series}. */
  static final int SERIES_BITS = 40;

  /**
   * A larger quotient is written by its length, so that an outlier costs twice its bits at most.
   */
  private static final int MOST_UNARY = 8;

  /** The running mean forgets one part in two to this power with each number. */
  private static final int MEMORY_BITS = 4;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private long bit;

  BitStream(byte[] bytes, int start) {
    this.bytes = bytes;
    bit = (long) start * Byte.SIZE;
  }

  /** The first byte that it has not touched. */
  int end() {
    return (int) ((bit + 7) >>> 3);
  }

  /** Writes a value that has at most so many bits, of up to 56. */
  void write(long value, int bits) {
    int at = (int) (bit >>> 3);
    int used = (int) bit & 7;
    LONG.set(bytes, at, (bytes[at] & mask(used)) | (value << used));
    bit += bits;
  }

  long read(int bits) {
    long value = peek() & mask(bits);
    bit += bits;
    return value;
  }

  private long peek() {
    return (long) LONG.get(bytes, (int) (bit >>> 3)) >>> (bit & 7);
  }

  static long mask(int bits) {
    return (1L << bits) - 1;
  }

  /** Writes any number, after its length. */
  void writeNumber(long value) {
    int bits = Tiers.bits(value);
    write(bits, 7);
    write(value & mask(bits / 2), bits / 2);
    write(value >>> (bits / 2), bits - bits / 2);
  }

  long readNumber() {
    int bits = (int) read(7);
    return read(bits / 2) | (read(bits - bits / 2) << (bits / 2));
  }

  /**
   * Writes numbers in Rice's code, whose width follows their recent mean. So it suits those that
   * are small in one stretch and large in another.
   */
  void writeSeries(long[] values, int count) {
    long least = Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      least = Math.min(least, values[index]);
    }
    writeNumber(least);
    long recent = 0;
    for (int index = 0; index < count; index++) {
      long value = values[index] - least;
      int width = widthFor(recent);
      long quotient = value >>> width;
      if (quotient < MOST_UNARY) {
        write((((value & mask(width)) << 1) | 1) << quotient, (int) quotient + 1 + width);
      } else {
        long beyond = quotient - MOST_UNARY + 1;
        int length = Tiers.bits(beyond) - 1;
        write(1L << (MOST_UNARY + length), MOST_UNARY + length + 1);
        write(beyond & mask(length), length);
        write(value & mask(width), width);
      }
      recent = after(recent, value, width);
    }
  }

  void readSeries(long[] values, int count) {
    long least = readNumber();
    long recent = 0;
    for (int index = 0; index < count; index++) {
      int width = widthFor(recent);
      long word = peek();
      int zeros = Long.numberOfTrailingZeros(word);
      long value;
      if (zeros < MOST_UNARY) {
        value = ((long) zeros << width) | ((word >>> (zeros + 1)) & mask(width));
        bit += zeros + 1 + width;
      } else {
        bit += zeros + 1;
        int length = zeros - MOST_UNARY;
        long quotient = ((1L << length) | read(length)) + MOST_UNARY - 1;
        value = (quotient << width) | read(width);
      }
      values[index] = least + value;
      recent = after(recent, value, width);
    }
  }

  private static int widthFor(long recent) {
    return Tiers.bits(recent >>> (MEMORY_BITS + 1));
  }

  /** An outlier moves the mean only a little. */
  private static long after(long recent, long value, int width) {
    return recent + Math.min(value, (2L * MOST_UNARY) << width) - (recent >>> MEMORY_BITS);
  }
}
