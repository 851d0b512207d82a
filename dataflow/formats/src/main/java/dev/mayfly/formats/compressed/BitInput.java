package dev.mayfly.formats.compressed;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A stream as bits, the least significant first. Whole words can be loaded even at its end. */
final class BitInput {
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Room for the loads that run past the last byte. Their bits are never accepted. */
  static final int MARGIN = 32;

  private static final int CAPACITY = 64 << 10;

  final byte[] bytes = new byte[CAPACITY + 2 * MARGIN];

  /** The next bit of the buffer. */
  int bit;

  int limit;
  boolean ended;

  private final InputStream source;
  private long base;

  BitInput(InputStream source, long offset) {
    this.source = source;
    this.base = offset;
  }

  /** The offset in the file of the byte that holds the next bit. */
  long offset() {
    return base + (bit >>> 3);
  }

  /** Buffers this many bytes from the next bit's on, or all that are left. */
  void buffer(int count) throws IOException {
    int start = bit >>> 3;
    if (limit - start >= count || ended) {
      return;
    }
    System.arraycopy(bytes, start, bytes, 0, limit - start);
    base += start;
    limit -= start;
    bit &= 7;
    while (limit < count && !ended) {
      int got = source.read(bytes, limit, CAPACITY - limit);
      ended = got < 0;
      limit += Math.max(0, got);
    }
  }

  /** Returns at least 56 bits without taking them. */
  long peek() throws IOException {
    buffer(Long.BYTES);
    return (long) WORDS.get(bytes, bit >>> 3) >>> (bit & 7);
  }

  void skip(int bits) throws EOFException {
    bit += bits;
    if (bit > limit * 8) {
      throw new EOFException("the compressed data ends early");
    }
  }

  /** Takes up to 32 bits. */
  int take(int bits) throws IOException {
    int value = (int) (peek() & ((1L << bits) - 1));
    skip(bits);
    return value;
  }

  void alignToByte() {
    bit = (bit + 7) & ~7;
  }

  boolean isAtEnd() throws IOException {
    buffer(1);
    return bit == limit * 8;
  }
}
