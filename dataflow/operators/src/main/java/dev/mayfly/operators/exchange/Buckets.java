package dev.mayfly.operators.exchange;

import java.io.Serializable;

/**
 * The buckets {@code [from, to)} out of {@code count}. Buckets are equal ranges of the keys'
 * hashes, in order, so ranges with different counts can be compared.
 */
public record Buckets(int from, int to, int count) implements Serializable {
  /** The most that an exchange has, so that a segment's note can list them all. */
  public static final int MOST = 4096;

  /** Every row. */
  public static final Buckets ALL = new Buckets(0, 1, 1);

  /** The fewest buckets out of {@code otherCount} that hold all of these rows, and maybe more. */
  public Buckets covering(int otherCount) {
    return new Buckets(from * otherCount / count, Math.ceilDiv(to * otherCount, count), otherCount);
  }
}
