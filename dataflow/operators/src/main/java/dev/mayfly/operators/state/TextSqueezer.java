package dev.mayfly.operators.state;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;

/** Compresses the texts of a block. Only a task that has much to send loads it. */
final class TextSqueezer {
  /**
   * About what one core compresses and expands again. Each byte that this saves would have crossed
   * two links, so it pays on any link that is slower.
   */
  static final double BYTES_PER_SECOND = 300e6;

  private static final int LEVEL = 1;

  private TextSqueezer() {}

  /** Returns the bytes before a range, the range compressed, and some room after that. */
  static byte[] squeeze(byte[] block, int start, int length, int room) {
    int most = Math.toIntExact(Zstd.compressBound(length));
    byte[] out = new byte[Math.addExact(start + room, most)];
    System.arraycopy(block, 0, out, 0, start);
    long size = Zstd.compressByteArray(out, start, most, block, start, length, LEVEL);
    return Arrays.copyOf(out, start + (int) size + room);
  }

  /** Expands a range to the start of the buffer, or of a new one if that is too short. */
  static byte[] expand(byte[] block, int start, int length, byte[] buffer) {
    int size = Math.toIntExact(Zstd.getFrameContentSize(block, start, length));
    byte[] out = buffer.length < size ? new byte[size] : buffer;
    Zstd.decompressByteArray(out, 0, size, block, start, length);
    return out;
  }
}
