package dev.mayfly.formats.parquet;

import java.nio.ByteBuffer;

/** Reads DELTA_BINARY_PACKED: blocks of differences, packed in miniblocks of one width each. */
final class DeltaDecoder {
  private final ByteBuffer in;
  private final int miniblocks;
  private final int miniblockSize;
  private long left;
  private long value;
  private boolean first = true;
  private long leastDelta;
  private int widthsAt;
  private int miniblock;
  private int leftInMiniblock;
  private int width;
  private long bit;

  DeltaDecoder(ByteBuffer in) {
    this.in = in;
    int blockSize = Math.toIntExact(Bits.varint(in));
    this.miniblocks = Math.toIntExact(Bits.varint(in));
    this.miniblockSize = blockSize / miniblocks;
    this.miniblock = miniblocks;
    this.left = Bits.varint(in);
    this.value = Bits.zigzag(in);
    if (miniblockSize <= 0 || left > Integer.MAX_VALUE) {
      throw new IllegalArgumentException("a delta header is invalid");
    }
  }

  /** Returns a decoder of the values at the buffer's position, and moves the buffer past them. */
  static DeltaDecoder section(ByteBuffer in) {
    DeltaDecoder values = new DeltaDecoder(in.duplicate());
    DeltaDecoder skipped = new DeltaDecoder(in);
    for (long left = skipped.left - 1; left > 0; left -= skipped.miniblockSize) {
      skipped.startMiniblock();
    }
    return values;
  }

  void read(long[] out, int count) {
    left -= count;
    if (left < 0) {
      throw new IllegalArgumentException("a page has too few values");
    }
    int done = 0;
    if (first && count > 0) {
      first = false;
      out[done++] = value;
    }
    while (done < count) {
      if (leftInMiniblock == 0) {
        startMiniblock();
      }
      int taken = Math.min(leftInMiniblock, count - done);
      addUp(out, done, done + taken);
      leftInMiniblock -= taken;
      done += taken;
    }
  }

  private void addUp(long[] out, int from, int to) {
    byte[] bytes = Bits.array(in);
    boolean inOneLoad = width <= Bits.IN_ONE_LOAD;
    long mask = (1L << width) - 1;
    long sum = value;
    long at = bit;
    for (int index = from; index < to; index++, at += width) {
      sum += leastDelta + (inOneLoad ? Bits.at(bytes, at) & mask : Bits.unpack(bytes, at, width));
      out[index] = sum;
    }
    value = sum;
    bit = at;
  }

  private void startMiniblock() {
    if (miniblock == miniblocks) {
      leastDelta = Bits.zigzag(in);
      widthsAt = Bits.skip(in, miniblocks);
      miniblock = 0;
    }
    width = in.get(widthsAt + miniblock++);
    bit = 8L * Bits.skip(in, (long) miniblockSize * width / 8);
    leftInMiniblock = miniblockSize;
  }
}
