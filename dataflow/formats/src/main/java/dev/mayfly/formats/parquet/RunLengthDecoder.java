package dev.mayfly.formats.parquet;

import dev.mayfly.formats.file.Chosen;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads the mix of repeated and bit-packed runs that holds null flags and dictionary indexes. */
final class RunLengthDecoder {
  /** Unpacking about this many values in a row takes as long as seeking one. */
  private static final int UNPACKED_PER_SOUGHT = 12;

  private final ByteBuffer in;
  private final int width;
  private long left;
  private boolean packed;
  private int repeated;
  private long bit;

  RunLengthDecoder(ByteBuffer in, int width) {
    if (width < 0 || width > Integer.SIZE) {
      throw new IllegalArgumentException("a run is " + width + " bits wide");
    }
    this.in = in;
    this.width = width;
  }

  /** Skips {@code count} values if one run says that they all equal {@code value}. */
  boolean skipIfAll(int value, int count) {
    startRunIfNeeded();
    boolean all = !packed && repeated == value && left >= count;
    left -= all ? count : 0;
    return all;
  }

  void read(int[] out, int count) {
    for (int done = 0; done < count; ) {
      startRunIfNeeded();
      int taken = (int) Math.min(left, count - done);
      if (packed) {
        Bits.unpack(Bits.array(in), bit, width, out, done, done + taken);
        bit += (long) taken * width;
      } else {
        Arrays.fill(out, done, done + taken, repeated);
      }
      left -= taken;
      done += taken;
    }
  }

  /** Passes some values, and puts the chosen ones first in an array that has room for all. */
  void read(int[] out, Chosen values) {
    if (values.count() > values.among() / UNPACKED_PER_SOUGHT) {
      read(out, values.among());
      values.keepIn(out);
      return;
    }
    int at = 0;
    for (int index = 0; index < values.count(); index++) {
      skip(values.place(index) - at);
      at = values.place(index);
      startRunIfNeeded();
      out[index] = packed ? (int) Bits.unpack(Bits.array(in), bit, width) : repeated;
    }
    skip(values.among() - at);
  }

  private void skip(int count) {
    for (long rest = count; rest > 0; ) {
      startRunIfNeeded();
      long taken = Math.min(left, rest);
      bit += taken * width;
      left -= taken;
      rest -= taken;
    }
  }

  /** Reads values that are one bit wide into words that are clear, the first in the lowest bit. */
  void readBits(long[] out, int count) {
    byte[] bytes = Bits.array(in);
    for (int done = 0; done < count; ) {
      startRunIfNeeded();
      int room = Math.min(Bits.IN_ONE_LOAD, Long.SIZE - done % Long.SIZE);
      int taken = (int) Math.min(left, Math.min(room, count - done));
      long bits = packed ? Bits.at(bytes, bit) : -repeated;
      out[done / Long.SIZE] |= (bits & ((1L << taken) - 1)) << done;
      bit += taken;
      left -= taken;
      done += taken;
    }
  }

  private void startRunIfNeeded() {
    while (left == 0) {
      long header = Bits.varint(in) & 0xffffffffL;
      packed = (header & 1) == 1;
      left = header >>> 1;
      if (packed) {
        // Some writers leave out the padding of a page's last group of eight.
        long length = Math.min(left * width, in.remaining());
        bit = 8L * Bits.skip(in, length);
        left = length == left * width ? left * 8 : length * 8 / width;
      } else {
        repeated = (int) Bits.unpack(Bits.array(in), 8L * Bits.skip(in, (width + 7) / 8), width);
      }
    }
  }
}
