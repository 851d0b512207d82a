package dev.mayfly.benchmarks.pool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compressed bytes that are filled in with a {@link Tag} as they are served. Compression keeps a
 * repeated text once and refers back to it, so a few changed bytes change every row.
 */
final class Stencil {
  /** A gzip member ends with its CRC-32 and its length. */
  private static final int TRAILER_BYTES = 8;

  final byte[] bytes;
  private final int[] blanks;
  private final @Nullable ToIntFunction<byte[]> gzipChecksum;

  /**
   * @param blanks the places that hold one of {@link Tag#BLANKS}, in order
   * @param gzipChecksum gives the CRC-32 for a tag's text, if the bytes are a gzip member
   */
  Stencil(byte[] bytes, int[] blanks, @Nullable ToIntFunction<byte[]> gzipChecksum) {
    this.bytes = bytes;
    this.blanks = blanks;
    this.gzipChecksum = gzipChecksum;
  }

  void send(byte[] tag, int from, int to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    for (int at = from; at < to; at += scratch.limit()) {
      int end = Math.min(to, at + scratch.capacity());
      scratch.clear().put(bytes, at, end - at).flip();
      int first = Arrays.binarySearch(blanks, at);
      for (int i = first < 0 ? ~first : first; i < blanks.length && blanks[i] < end; i++) {
        scratch.put(blanks[i] - at, tag[Tag.blank(bytes[blanks[i]])]);
      }
      if (gzipChecksum != null) {
        int checksum = gzipChecksum.applyAsInt(tag);
        int start = bytes.length - TRAILER_BYTES;
        for (int i = Math.max(at, start); i < Math.min(end, start + Integer.BYTES); i++) {
          scratch.put(i - at, (byte) (checksum >>> (Byte.SIZE * (i - start))));
        }
      }
      Table.writeFully(scratch, out);
    }
  }
}
