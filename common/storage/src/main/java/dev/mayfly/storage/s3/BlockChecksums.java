package dev.mayfly.storage.s3;

import dev.mayfly.storage.http.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The CRC32C of each block of an object. They are stored as its metadata, so every reply about it
 * carries them, whatever its range. Metadata may have 2 KiB, so a larger object has larger blocks.
 */
final class BlockChecksums {
  static final String HEADER = "x-amz-meta-mayfly-crc32c";

  /** A reader holds one block, and this makes that 16 MiB. */
  static final long LARGEST_OBJECT = 4L << 30;

  private static final int MOST_BLOCKS = 256;
  private static final int SMALLEST_BLOCK = 64 << 10;
  private static final Pattern TEXT = Pattern.compile("(\\d{1,10}):([\\w-]+)");

  final long size;
  final int blockBytes;
  private final ByteBuffer sums;
  private final CRC32C current = new CRC32C();
  private long added;

  /** For an object whose bytes are yet to be {@linkplain #add added}. */
  BlockChecksums(long size) {
    this.size = size;
    blockBytes = (int) Math.max(SMALLEST_BLOCK, Math.ceilDiv(size, MOST_BLOCKS));
    sums = ByteBuffer.allocate(Integer.BYTES * (int) Math.ceilDiv(size, blockBytes));
  }

  static BlockChecksums of(InputStream bytes, long size) throws IOException {
    BlockChecksums checksums = new BlockChecksums(size);
    byte[] buffer = new byte[SMALLEST_BLOCK];
    for (int count; (count = bytes.read(buffer)) >= 0; ) {
      checksums.add(buffer, count);
    }
    return checksums;
  }

  /** Those of a reply. Another tool may have kept the metadata for bytes of another size. */
  static Optional<BlockChecksums> in(Reply reply) {
    Matcher text = TEXT.matcher(reply.header(HEADER));
    if (!text.matches() || !reply.header("content-range").endsWith("/" + text.group(1))) {
      return Optional.empty();
    }
    BlockChecksums checksums = new BlockChecksums(Long.parseLong(text.group(1)));
    if (text.group(2).length() != checksums.encoded().length()) {
      return Optional.empty();
    }
    checksums.sums.put(Base64.getUrlDecoder().decode(text.group(2)));
    return Optional.of(checksums);
  }

  /** Takes the object's next bytes. Any beyond its size are ignored. */
  void add(byte[] bytes, int length) {
    for (int done = 0, count; done < length && added < size; done += count) {
      count = (int) Math.min(length - done, blockEnd(added) - added);
      current.update(bytes, done, count);
      added += count;
      if (added % blockBytes == 0 || added == size) {
        sums.putInt((int) current.getValue());
        current.reset();
      }
    }
  }

  long blockStart(long offset) {
    return offset - offset % blockBytes;
  }

  long blockEnd(long offset) {
    return Math.min(size, blockStart(offset) + blockBytes);
  }

  /** Whether these are the bytes of the block that starts at an offset. */
  boolean match(long start, byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return sums.getInt(Integer.BYTES * (int) (start / blockBytes)) == (int) crc.getValue();
  }

  /** The header's value. */
  String text() {
    return size + ":" + encoded();
  }

  private String encoded() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(sums.array());
  }
}
