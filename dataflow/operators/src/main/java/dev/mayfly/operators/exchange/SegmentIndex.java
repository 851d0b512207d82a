package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.operators.state.Place;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * For each partition of a segment, the range that its blocks take, with a checksum of that and of
 * the entry's place. The entries have a fixed size, so a consumer can fetch its own alone.
 */
final class SegmentIndex {
  static final int ENTRY_BYTES = 20;
  private static final int CHECKED_BYTES = 16;

  /** The bytes {@code [start, end)} of a segment. */
  record Range(long start, long end) {}

  private SegmentIndex() {}

  static byte[] encode(Range range, Place place) {
    ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES).putLong(range.start()).putLong(range.end());
    return entry.putInt(checksum(entry.array(), 0) ^ place.salt()).array();
  }

  /** Reads the entry that starts at {@code bytes[entry]}. */
  static Range decode(byte[] bytes, int entry, Place place) throws LostObjectException {
    ByteBuffer index = ByteBuffer.wrap(bytes);
    if (bytes.length < entry + ENTRY_BYTES
        || (salt(bytes, entry) != place.salt() && !isUnplaced(bytes, entry))) {
      throw new LostObjectException(place.key(), "has an index entry that fails its checksum");
    }
    return new Range(index.getLong(entry), index.getLong(entry + Long.BYTES));
  }

  /** Whether the entry is of format 1, whose checksum does not cover its place. */
  static boolean isUnplaced(byte[] bytes, int entry) {
    return salt(bytes, entry) == 0;
  }

  private static int salt(byte[] bytes, int entry) {
    return ByteBuffer.wrap(bytes).getInt(entry + CHECKED_BYTES) ^ checksum(bytes, entry);
  }

  private static int checksum(byte[] bytes, int entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, entry, CHECKED_BYTES);
    return (int) checksum.getValue();
  }
}
