package dev.mayfly.operators.hash;

import dev.mayfly.api.data.Batch;

/**
 * Deals keys to 256 lanes, of which an exchange's buckets are ranges or parts. Keys that differ
 * only in the lowest byte of their first number all get different lanes. So a bucket's rows need
 * not store that byte, where a plain hash would leave their numbers 256 times as far apart.
 */
public final class Spread {
  /** What {@link #firstNumber} says of keys that are all text. */
  public static final int NO_NUMBER = -1;

  /** The lane is the highest byte that {@link Hasher#partition} looks at. */
  private static final int LANE_SHIFT = 24;

  /** About 256 over the golden ratio, so that a few neighbours fall far apart. */
  private static final int STRIDE = 159;

  private static final int INVERSE_STRIDE = 95;

  private final Hasher hasher = new Hasher();

  /** The column whose lowest byte a lane implies. */
  public static int firstNumber(Batch keys) {
    for (int column = 0; column < keys.width(); column++) {
      if (!keys.column(column).isText()) {
        return column;
      }
    }
    return NO_NUMBER;
  }

  /** Returns a hash of each row, which holds its lane. It is valid until the next call. */
  public long[] hash(Batch keys) {
    int first = firstNumber(keys);
    long[] hashes = hasher.hash(keys, first);
    if (first == NO_NUMBER) {
      for (int row = 0, rows = keys.size(); row < rows; row++) {
        hashes[row] = Hasher.mix(hashes[row]);
      }
      return hashes;
    }
    long[] numbers = keys.column(first).longs();
    for (int row = 0, rows = keys.size(); row < rows; row++) {
      long rest = hashes[row];
      long lowest = numbers[row] & 0xFF;
      long lane = ((lowest ^ rest) * STRIDE + (rest >>> Byte.SIZE)) & 0xFF;
      hashes[row] = (Hasher.mix(rest + lowest) & ~(0xFFL << LANE_SHIFT)) | (lane << LANE_SHIFT);
    }
    return hashes;
  }

  public static int laneOf(long hash) {
    return (int) (hash >>> LANE_SHIFT) & 0xFF;
  }

  /** Fills in the lowest byte of each key's first number, which is zero until then. */
  public void complete(Batch keys, int lane) {
    int first = firstNumber(keys);
    long[] hashes = hasher.hash(keys, first);
    long[] numbers = keys.column(first).longs();
    for (int row = 0, rows = keys.size(); row < rows; row++) {
      long rest = hashes[row];
      numbers[row] |= (((lane - (rest >>> Byte.SIZE)) * INVERSE_STRIDE) ^ rest) & 0xFF;
    }
  }
}
