package dev.mayfly.formats.parquet;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the definition or the repetition levels of one page. */
final class Levels {
  private static final int OVERHEAD = 16;
  private static final int GROUP = 8;

  private final int width;
  private byte[] levels = new byte[GROUP];
  private int size;

  /** A column whose highest level is 0 stores none. */
  Levels(int highest) {
    width = Integer.SIZE - Integer.numberOfLeadingZeros(highest);
  }

  void add(int level) {
    if (width > 0) {
      if (size == levels.length) {
        levels = Arrays.copyOf(levels, 2 * size);
      }
      levels[size++] = (byte) level;
    }
  }

  /** Adds one for each of some rows, or zero for a null, and returns how many were null. */
  int add(int level, boolean @Nullable [] nulls, int from, int to) {
    int count = to - from;
    if (width == 0) {
      return 0;
    } else if (size + count > levels.length) {
      levels = Arrays.copyOf(levels, Math.max(2 * size, size + count));
    }
    int found = 0;
    if (nulls == null) {
      Arrays.fill(levels, size, size + count, (byte) level);
    } else {
      for (int row = from; row < to; row++) {
        int absent = nulls[row] ? 1 : 0;
        levels[size + row - from] = (byte) (level & (absent - 1));
        found += absent;
      }
    }
    size += count;
    return found;
  }

  /** The most that {@link #moveTo} writes. */
  int mostBytes() {
    return OVERHEAD + size / GROUP * width;
  }

  /**
   * Writes their length and one run: of one level if all are alike, and otherwise of packed bits.
   */
  void moveTo(ByteBuffer page) {
    if (size == 0) {
      return;
    }
    int start = page.putInt(0).position();
    if (Arrays.equals(levels, 0, size - 1, levels, 1, size)) {
      Bits.putVarint(page, size << 1);
      page.put(levels[0]);
    } else {
      Bits.putVarint(page, Math.ceilDiv(size, GROUP) << 1 | 1);
      for (int first = 0; first < size; first += GROUP) {
        long packed = 0;
        for (int at = Math.min(size, first + GROUP) - 1; at >= first; at--) {
          packed = packed << width | levels[at];
        }
        for (int at = 0; at < width; at++) {
          page.put((byte) (packed >>> (at * Byte.SIZE)));
        }
      }
    }
    page.putInt(start - Integer.BYTES, page.position() - start);
    size = 0;
  }
}
