package dev.mayfly.operators.hash;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Hashes keys of numbers so that those which fit it never share a hash. Each column gets some of 32
 * bits for its distance from a base, and the result is scrambled reversibly. A table of such keys
 * need not compare them, which would cost a cache miss for each column.
 *
 * <p>The bits are shared out by a guess from one batch. A key that does not fit still gets a good
 * hash, so a wrong guess costs only time.
 */
final class KeyPacking {
  private static final long LOW_HALF = 0xFFFFFFFFL;

  private final long[] bases;
  private final int[] widths;

  private KeyPacking(long[] bases, int[] widths) {
    this.bases = bases;
    this.widths = widths;
  }

  /** Returns a packing with room to spare around a batch's keys, or null if there is none. */
  static @Nullable KeyPacking around(Batch keys) {
    long[] bases = new long[keys.width()];
    int[] widths = new int[keys.width()];
    int needed = 0;
    for (int column = 0; column < widths.length; column++) {
      Vector vector = keys.column(column);
      if (vector.isText()) {
        return null;
      }
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      for (int row = 0; row < keys.size(); row++) {
        least = Math.min(least, vector.getLong(row));
        greatest = Math.max(greatest, vector.getLong(row));
      }
      bases[column] = least + ((greatest - least) >>> 1);
      widths[column] = Long.SIZE + 1 - Long.numberOfLeadingZeros(greatest - least);
      needed += widths[column];
    }
    if (needed == 0 || needed > Integer.SIZE) {
      return null;
    }
    for (int column = 0; column < widths.length; column++) {
      widths[column] = widths[column] * Integer.SIZE / needed;
      bases[column] -= 1L << (widths[column] - 1);
    }
    return new KeyPacking(bases, widths);
  }

  /** Puts each row's hash in the upper half of an element, and returns whether all rows fit. */
  boolean hash(Batch keys, long[] hashes) {
    int rows = keys.size();
    Arrays.fill(hashes, 0, rows, 0);
    long excess = 0;
    for (int column = 0; column < widths.length; column++) {
      excess |= pack(keys.column(column).longs(), bases[column], widths[column], rows, hashes);
    }
    for (int column = 0; excess != 0 && column < widths.length; column++) {
      addExcess(keys.column(column).longs(), bases[column], widths[column], rows, hashes);
    }
    for (int column = 0; column < widths.length; column++) {
      excess |= addHighWords(keys.column(column), rows, hashes);
      excess |= addNulls(keys.column(column).nulls(), column, rows, hashes);
    }
    scramble(hashes, rows);
    return excess == 0;
  }

  /** A null is packed as zero, so it counts as not fitting. Returns how many there are. */
  private static int addNulls(boolean @Nullable [] nulls, int column, int rows, long[] hashes) {
    int count = 0;
    for (int row = 0; nulls != null && row < rows; row++) {
      if (nulls[row]) {
        hashes[row] = withExcess(hashes[row], column + 1L);
        count++;
      }
    }
    return count;
  }

  private static long pack(long[] values, long base, int width, int rows, long[] hashes) {
    long mask = (1L << width) - 1;
    long distances = 0;
    for (int row = 0; row < rows; row++) {
      long distance = values[row] - base;
      hashes[row] = hashes[row] << width | (distance & mask);
      distances |= distance;
    }
    return distances >>> width;
  }

  /** Mixes what did not fit into the upper half, which stays zero for a key that fits. */
  private static void addExcess(long[] values, long base, int width, int rows, long[] hashes) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = withExcess(hashes[row], (values[row] - base) >>> width);
    }
  }

  /** Returns zero if every value fits one word. */
  private static long addHighWords(Vector column, int rows, long[] hashes) {
    long any = 0;
    for (int row = 0; Hasher.isWide(column) && row < rows; row++) {
      long excess = Hasher.excessOf(column, row);
      // A narrow value must hash as it does in a batch that has no wide one.
      hashes[row] = excess == 0 ? hashes[row] : withExcess(hashes[row], excess);
      any |= excess;
    }
    return any;
  }

  private static long withExcess(long hash, long excess) {
    return (Hasher.mix((hash & ~LOW_HALF) + excess) & ~LOW_HALF) | (hash & LOW_HALF);
  }

  private static void scramble(long[] hashes, int rows) {
    for (int row = 0; row < rows; row++) {
      long bits = (hashes[row] ^ (hashes[row] >>> 32)) & LOW_HALF;
      bits = ((bits ^ (bits >>> 16)) * 0x7FEB352DL) & LOW_HALF;
      bits = ((bits ^ (bits >>> 15)) * 0x846CA68BL) & LOW_HALF;
      hashes[row] = (bits ^ (bits >>> 16)) << 32;
    }
  }
}
