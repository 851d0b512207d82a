package dev.mayfly.operators.hash;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import java.util.Arrays;

/** Hashes keys, equally on every worker. */
public final class Hasher {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final long SCRAMBLE = 0xD6E8FEB86659FD93L;

  private long[] hashes = {};

  /** Returns a hash of each row, valid until the next call. */
  public long[] hash(Batch keys) {
    return hash(keys, -1);
  }

  /** The same, but of one column of numbers it leaves out the lowest byte. */
  long[] hash(Batch keys, int shortened) {
    int rows = keys.size();
    if (hashes.length < rows) {
      hashes = new long[rows];
    }
    Arrays.fill(hashes, 0, rows, GOLDEN);
    for (int column = 0; column < keys.width(); column++) {
      Vector vector = keys.column(column);
      if (vector.isText()) {
        addText(vector.bytes(), vector.offsets(), rows, hashes);
      } else {
        addLongs(vector.longs(), column == shortened ? Byte.SIZE : 0, rows, hashes);
        for (int row = 0; isWide(vector) && row < rows; row++) {
          hashes[row] += mix(excessOf(vector, row));
        }
      }
      // A null holds zero or the empty text. Keys that differ only in that must not collide.
      boolean[] nulls = vector.nulls();
      for (int row = 0; nulls != null && row < rows; row++) {
        hashes[row] += nulls[row] ? SCRAMBLE : 0;
      }
    }
    return hashes;
  }

  /** Whether a column has high words that are part of its keys. An instant's zone is not. */
  static boolean isWide(Vector column) {
    return column.highs() != null && !column.type().isZoned();
  }

  /** What a number has beyond one word. It is zero for one that a narrow vector could hold too. */
  static long excessOf(Vector column, int row) {
    return column.getHigh(row) - (column.getLong(row) >> 63);
  }

  private static void addLongs(long[] values, int shift, int rows, long[] hashes) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = mix(hashes[row] + (values[row] >> shift));
    }
  }

  private static void addText(byte[] bytes, int[] offsets, int rows, long[] hashes) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = Words.hash(hashes[row], bytes, offsets[row], offsets[row + 1] - offsets[row]);
    }
  }

  /** Spreads every bit of a value over the whole result. */
  public static long mix(long value) {
    long mixed = (value ^ (value >>> 32)) * GOLDEN;
    mixed = (mixed ^ (mixed >>> 32)) * SCRAMBLE;
    return mixed ^ (mixed >>> 32);
  }

  public static int partition(long hash, int partitions) {
    return (int) (((hash & 0xFFFFFFFFL) * partitions) >>> 32);
  }
}
