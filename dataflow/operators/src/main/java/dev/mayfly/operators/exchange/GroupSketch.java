package dev.mayfly.operators.exchange;

import java.nio.ByteBuffer;

/**
 * Counts distinct hashes to about a tenth, as HyperLogLog does. It tells what a merge will save.
 */
public final class GroupSketch {
  static final int BYTES = 128;
  private static final double BIAS = 0.715;

  private final byte[] registers = new byte[BYTES];

  /** Adds the first {@code count} hashes. */
  public void add(long[] hashes, int count) {
    for (int row = 0; row < count; row++) {
      int at = (int) hashes[row] & (BYTES - 1);
      registers[at] = (byte) Math.max(registers[at], Long.numberOfLeadingZeros(hashes[row]) + 1);
    }
  }

  void merge(ByteBuffer other) {
    for (int at = 0; at < BYTES; at++) {
      registers[at] = (byte) Math.max(registers[at], other.get(at));
    }
  }

  byte[] registers() {
    return registers;
  }

  /** Zero if nothing was added. */
  public double estimate() {
    double sum = 0;
    int empty = 0;
    for (byte register : registers) {
      sum += Math.scalb(1.0, -register);
      empty += register == 0 ? 1 : 0;
    }
    double raw = BIAS * BYTES * BYTES / sum;
    return raw < 2.5 * BYTES && empty > 0 ? BYTES * Math.log((double) BYTES / empty) : raw;
  }
}
