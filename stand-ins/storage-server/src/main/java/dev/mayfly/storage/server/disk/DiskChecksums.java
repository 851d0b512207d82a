package dev.mayfly.storage.server.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The CRC32C of each block of an object's data, by which the store notices that its disk has
 * changed a byte. An instance serves one reader, which goes forward.
 */
public final class DiskChecksums {
  /** They then take half of what a {@link Description} may have. */
  private static final int MOST_BLOCKS = 8 << 10;

  private static final int SMALLEST_BLOCK = 64 << 10;

  /** The engine's own objects, all of whose bytes their readers check. */
  private static final Pattern CHECKED_BY_READERS =
      Pattern.compile("^_mayfly/|/manifest-\\d{10}-[^/]*\\.json\\z");

  private final Description object;
  private final FileChannel file;

  /** Empty for the engine's objects, and for those that 0.5.0 or earlier stored. */
  private final ByteBuffer sums;

  private final long blockBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int nextBlock;

  DiskChecksums(Description object, FileChannel file, byte[] sums) {
    this.object = object;
    this.file = file;
    this.sums = ByteBuffer.wrap(sums);
    blockBytes = Math.max(SMALLEST_BLOCK, Math.ceilDiv(object.size(), MOST_BLOCKS));
  }

  /** Works them out for a file that has just been written. */
  static byte[] of(Description object, FileChannel file) throws IOException {
    if (CHECKED_BY_READERS.matcher(object.key()).find()) {
      return new byte[0];
    }
    DiskChecksums reader = new DiskChecksums(object, file, new byte[0]);
    int blocks = (int) Math.ceilDiv(object.size(), reader.blockBytes);
    ByteBuffer sums = ByteBuffer.allocate(blocks * Integer.BYTES);
    for (int block = 0; block < blocks; block++) {
      sums.putInt(reader.sumOf(block));
    }
    return sums.array();
  }

  /** Throws if a block with bytes of {@code [from, to)} is damaged. It reads no block twice. */
  public void require(long from, long to) throws IOException {
    nextBlock = Math.max(nextBlock, (int) (from / blockBytes));
    for (; sums.hasRemaining() && nextBlock * blockBytes < to; nextBlock++) {
      if (sumOf(nextBlock) != sums.getInt(nextBlock * Integer.BYTES)) {
        throw new DamagedFileException(object.key(), nextBlock * blockBytes);
      }
    }
  }

  private int sumOf(int block) throws IOException {
    if (buffer.capacity() == 0) {
      buffer = ByteBuffer.allocate((int) Math.min(SMALLEST_BLOCK, object.size()));
    }
    CRC32C crc = new CRC32C();
    long end = Math.min(object.size(), (block + 1) * blockBytes);
    for (long at = block * blockBytes; at < end; at += buffer.limit()) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), end - at));
      if (file.read(buffer, at) < 0) {
        throw new EOFException(object.key() + " is shorter than its description says");
      }
      crc.update(buffer.flip());
    }
    return (int) crc.getValue();
  }
}
