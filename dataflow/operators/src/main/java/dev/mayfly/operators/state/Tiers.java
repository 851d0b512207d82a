package dev.mayfly.operators.state;

import java.util.Arrays;

/** Chooses, from a sample, how many bits of a column's distances each tier of a packer holds. */
final class Tiers {
  /** A prime, so that it falls into step with few patterns of rows. */
  static final int ROWS_PER_SAMPLE = 13;

  static final int MOST = 4;

  /** A tier takes time, so it must save this many bits on the sample. */
  private static final int LEAST_SAVING = 24;

  /** How many samples have each length in bits. */
  private final int[] lengths = new int[Long.SIZE + 1];

  private final int[] widths = new int[MOST];
  private int bits;
  private int samples;
  private int count;

  static int bits(long distance) {
    return Long.SIZE - Long.numberOfLeadingZeros(distance);
  }

  /** Starts on a column whose distances have at most this many bits. */
  void start(int mostBits) {
    bits = mostBits;
    samples = 0;
    Arrays.fill(lengths, 0, bits + 1, 0);
  }

  void sample(long distance) {
    lengths[bits(distance)]++;
    samples++;
  }

  /** Makes the cut that saves most, then cuts what is above it, and returns the sample's bits. */
  int choose() {
    int total = 0;
    count = 0;
    for (int from = 0, reaching = samples; ; ) {
      int best = bits;
      int bestCost = reaching * (bits - from) - LEAST_SAVING;
      int bestLonger = 0;
      for (int end = bits - 1, longer = 0; count < MOST - 1 && end >= from; end--) {
        longer += lengths[end + 1];
        int cost = reaching * (end - from + 1) + longer * (bits - end);
        if (cost < bestCost) {
          best = end;
          bestCost = cost;
          bestLonger = longer;
        }
      }
      widths[count++] = best - from;
      total += reaching * (best - from);
      if (best == bits) {
        return total;
      }
      total += reaching + LEAST_SAVING;
      from = best;
      reaching = bestLonger;
    }
  }

  int count() {
    return count;
  }

  int width(int tier) {
    return widths[tier];
  }
}
