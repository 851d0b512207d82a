package dev.mayfly.operators.exchange;

import java.io.Serializable;

/**
 * The buckets {@code [from, to)} out of {@code count}. Buckets are equal ranges of the keys'
 * hashes, in order, so ranges with different counts can be compared.
 */
public record Buckets(int from, int to, int count) implements Serializable {
  /** The most that an exchange has. */
  public static final int MOST = 32_768;

  /** The most that lie between a segment's first and its last, so that its note can list them. */
  public static final int MOST_IN_A_SEGMENT = 4096;

  /** Every row. */
  public static final Buckets ALL = new Buckets(0, 1, 1);

  /** The fewest buckets out of {@code otherCount} that hold all of these rows, and maybe more. */
  public Buckets covering(int otherCount) {
    return new Buckets(
        (int) ((long) from * otherCount / count),
        (int) Math.ceilDiv((long) to * otherCount, count),
        otherCount);
  }
}
