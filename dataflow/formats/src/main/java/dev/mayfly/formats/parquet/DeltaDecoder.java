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
    while (skipped.left > 0) {
      skipped.next();
    }
    return values;
  }

  long next() {
    if (--left < 0) {
      throw new IllegalArgumentException("a page has too few values");
    }
    if (first) {
      first = false;
      return value;
    }
    if (leftInMiniblock == 0) {
      startMiniblock();
    }
    value += leastDelta + Bits.unpack(Bits.array(in), bit, width);
    bit += width;
    leftInMiniblock--;
    return value;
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
