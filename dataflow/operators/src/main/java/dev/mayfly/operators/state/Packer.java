package dev.mayfly.operators.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Stores a column of numbers in few bits. One thread uses it.
 *
 * <p>A number is stored as its distance from the least one or, if the column is about sorted, from
 * the one before it. The distances go in {@link Tiers}: the low bits of all of them, then a bit for
 * each that says whether it has more, then the next bits of those that do, and so on. So a few
 * large numbers do not widen the others.
 */
final class Packer {
  /** This many bytes after a column may be overwritten, and must be there when it is read. */
  private static final int SLACK = Long.BYTES;

  /** The first number or the least one, and which of them it is. */
  private static final int HEADER = Long.BYTES + 1;

  /** In the byte that gives a tier's width: another tier follows. */
  private static final int HAS_MORE = 0x80;

  /** A wider value could lie across nine bytes, so it takes all 64 bits. */
  private static final int MOST_PACKED_BITS = 56;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Tiers fromLeast = new Tiers();
  private final Tiers fromPrevious = new Tiers();
  private long[] distances = {};
  private int[] longer = {};

  /** The most that {@link #pack} writes. */
  static long mostBytes(int rows) {
    long perTier = 2L + Math.ceilDiv(rows, Byte.SIZE) + Long.BYTES;
    return HEADER + 2L * Long.BYTES * rows + Tiers.MOST * perTier + SLACK;
  }

  /** Writes the numbers from {@code start} on, and returns where they end. */
  int pack(long[] values, int rows, byte[] out, int start) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
    }
    boolean steps = chooseTiers(values, rows, least, Tiers.bits(greatest - least));
    long base = steps ? values[0] : least;
    LONG.set(out, start, base);
    out[start + Long.BYTES] = (byte) (steps ? 1 : 0);
    long[] rest = distances(rows);
    if (steps) {
      rest[0] = 0;
      for (int row = 1; row < rows; row++) {
        rest[row] = unsigned(values[row] - values[row - 1]);
      }
    } else {
      for (int row = 0; row < rows; row++) {
        rest[row] = values[row] - base;
      }
    }
    return writeTiers(steps ? fromPrevious : fromLeast, rows, out, start + HEADER);
  }

  /** Judges by a sample, and returns whether the steps between rows take fewer bits. */
  private boolean chooseTiers(long[] values, int rows, long least, int bits) {
    fromLeast.start(bits);
    fromPrevious.start(Math.min(Long.SIZE, bits + 1));
    for (int row = 1; bits > 1 && row < rows; row += Tiers.ROWS_PER_SAMPLE) {
      fromLeast.sample(values[row] - least);
      fromPrevious.sample(unsigned(values[row] - values[row - 1]));
    }
    return fromPrevious.choose() < fromLeast.choose();
  }

  /** Keeps a small step small, in either direction. */
  static long unsigned(long step) {
    return (step << 1) ^ (step >> 63);
  }

  static long signed(long unsigned) {
    return (unsigned >>> 1) ^ -(unsigned & 1);
  }

  private int writeTiers(Tiers tiers, int rows, byte[] out, int start) {
    int at = start;
    for (int tier = 0, count = rows; ; tier++) {
      int width = tiers.width(tier);
      boolean last = tier == tiers.count() - 1;
      out[at] = (byte) (last ? width : width | HAS_MORE);
      at = writeBits(distances, count, width, out, at + 1);
      if (last) {
        return at;
      }
      int kept = keepLonger(distances, count, width, out, at);
      at += Math.ceilDiv(count, Byte.SIZE);
      count = kept;
    }
  }

  private static int storedWidth(int width) {
    return width > MOST_PACKED_BITS ? Long.SIZE : width;
  }

  private static long mask(int width) {
    return width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  private static int writeBits(long[] values, int count, int bits, byte[] out, int start) {
    long mask = mask(bits);
    int width = storedWidth(bits);
    int next = start;
    long word = 0;
    int filled = 0;
    for (int row = 0; width > 0 && row < count; row++) {
      long value = values[row] & mask;
      word |= value << filled;
      filled += width;
      if (filled >= Long.SIZE) {
        LONG.set(out, next, word);
        next += Long.BYTES;
        filled -= Long.SIZE;
        word = filled == 0 ? 0 : value >>> (width - filled);
      }
    }
    LONG.set(out, next, word);
    return next + Math.ceilDiv(filled, Byte.SIZE);
  }

  /** Flags the values that have more bits, moves those bits to the front, and counts them. */
  private static int keepLonger(long[] values, int count, int width, byte[] out, int start) {
    int kept = 0;
    for (int first = 0; first < count; first += Long.SIZE) {
      long flags = 0;
      for (int row = first, end = Math.min(count, first + Long.SIZE); row < end; row++) {
        long more = values[row] >>> width;
        long flag = (more | -more) >>> 63;
        flags |= flag << row;
        values[kept] = more;
        kept += (int) flag;
      }
      LONG.set(out, start + first / Byte.SIZE, flags);
    }
    return kept;
  }

  /** Reads what {@link #pack} wrote from {@code start} on, and returns where it ends. */
  int unpack(byte[] in, int start, long[] values, int rows) {
    int at = readTiers(in, start + HEADER, values, rows);
    long base = (long) LONG.get(in, start);
    if (in[start + Long.BYTES] == 0) {
      for (int row = 0; row < rows; row++) {
        values[row] += base;
      }
    } else {
      for (int row = 0; row < rows; row++) {
        base += signed(values[row]);
        values[row] = base;
      }
    }
    return at;
  }

  private int readTiers(byte[] in, int start, long[] values, int rows) {
    int tier = Byte.toUnsignedInt(in[start]);
    int at = readBits(in, start + 1, tier & ~HAS_MORE, values, rows);
    for (int count = rows, shift = 0, number = 0; (tier & HAS_MORE) != 0; number++) {
      shift += tier & ~HAS_MORE;
      int kept = findLonger(in, at, count, number == 0);
      at += Math.ceilDiv(count, Byte.SIZE);
      count = kept;
      tier = Byte.toUnsignedInt(in[at]);
      long[] more = distances(rows);
      at = readBits(in, at + 1, tier & ~HAS_MORE, more, count);
      for (int index = 0; index < count; index++) {
        values[longer[index]] |= more[index] << shift;
      }
    }
    return at;
  }

  private static int readBits(byte[] in, int start, int bits, long[] values, int count) {
    long mask = mask(bits);
    int width = storedWidth(bits);
    long bit = 0;
    for (int row = 0; row < count; row++, bit += width) {
      long word = (long) LONG.get(in, start + (int) (bit >>> 3));
      values[row] = (word >>> (bit & 7)) & mask;
    }
    return start + (int) Math.ceilDiv(bit, Byte.SIZE);
  }

  /** Narrows {@link #longer}, the rows that a tier holds, to those that it flags. */
  private int findLonger(byte[] in, int start, int count, boolean holdsAllRows) {
    longer = longer.length < count ? new int[count] : longer;
    int kept = 0;
    for (int first = 0; first < count; first += Long.SIZE) {
      long flags = (long) LONG.get(in, start + first / Byte.SIZE);
      for (flags &= mask(Math.min(Long.SIZE, count - first)); flags != 0; flags &= flags - 1) {
        int index = first + Long.numberOfTrailingZeros(flags);
        longer[kept++] = holdsAllRows ? index : longer[index];
      }
    }
    return kept;
  }

  private long[] distances(int rows) {
    distances = distances.length < rows ? new long[rows] : distances;
    return distances;
  }
}
