package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.LostObjectException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * For each partition of a segment, the range that its blocks take, with a checksum. The entries
 * have a fixed size, so a consumer can fetch its own alone.
 */
final class SegmentIndex {
  static final int ENTRY_BYTES = 20;
  private static final int CHECKED_BYTES = 16;

  /** The bytes {@code [start, end)} of a segment. */
  record Range(long start, long end) {}

  private SegmentIndex() {}

  /** The entries of partitions that follow them without gaps. */
  static byte[] encode(long[] partitionBytes) {
    ByteBuffer index = ByteBuffer.allocate(partitionBytes.length * ENTRY_BYTES);
    long at = index.capacity();
    for (long bytes : partitionBytes) {
      index.put(encode(new Range(at, at + bytes)));
      at += bytes;
    }
    return index.array();
  }

  static byte[] encode(Range range) {
    ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES).putLong(range.start()).putLong(range.end());
    return entry.putInt(checksum(entry.array(), 0)).array();
  }

  static Range decode(byte[] bytes, int entry, String key) throws LostObjectException {
    ByteBuffer index = ByteBuffer.wrap(bytes);
    if (bytes.length < entry + ENTRY_BYTES
        || index.getInt(entry + CHECKED_BYTES) != checksum(bytes, entry)) {
      throw new LostObjectException(key, "has an index entry that fails its checksum");
    }
    return new Range(index.getLong(entry), index.getLong(entry + Long.BYTES));
  }

  private static int checksum(byte[] bytes, int entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, entry, CHECKED_BYTES);
    return (int) checksum.getValue();
  }
}
