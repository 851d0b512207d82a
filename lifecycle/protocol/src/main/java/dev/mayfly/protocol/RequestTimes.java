package dev.mayfly.protocol;

import java.util.Arrays;
import java.util.List;

/**
 * Counts requests to storage by how long they took, in classes that are each a quarter wider than
 * the one before. Not thread-safe.
 */
public final class RequestTimes {
  private static final int CLASSES_IN_A_DOUBLING = 3;

  /** The last starts at about two minutes. */
  private static final int CLASSES = 52;

  private int[] counts = new int[0];

  /** Counts one request. */
  public void add(long nanos) {
    double doublings = Math.log1p((double) Math.max(0, nanos) / 1e6) / Math.log(2);
    add(Math.min(CLASSES - 1, (int) (CLASSES_IN_A_DOUBLING * doublings)), 1);
  }

  /** Adds another's {@link #counts}, which may come from a worker that can't be trusted. */
  public void addAll(List<Integer> others) {
    for (int index = 0; index < Math.min(CLASSES, others.size()); index++) {
      add(index, others.get(index));
    }
  }

  private void add(int index, int count) {
    if (count > 0) {
      counts = index < counts.length ? counts : Arrays.copyOf(counts, index + 1);
      counts[index] = (int) Math.min(Integer.MAX_VALUE, (long) counts[index] + count);
    }
  }

  /** The count of each class, up to the last that has any. */
  public List<Integer> counts() {
    Integer[] boxed = new Integer[counts.length];
    for (int index = 0; index < boxed.length; index++) {
      boxed[index] = counts[index];
    }
    return Arrays.asList(boxed);
  }

  public long total() {
    return Arrays.stream(counts).asLongStream().sum();
  }

  /** The middle of the class within which this share of the requests had ended, or zero. */
  public double millisAt(double share) {
    long wanted = (long) Math.ceil(share * (double) total());
    for (int index = 0; index < counts.length; index++) {
      wanted -= counts[index];
      if (wanted <= 0) {
        return Math.pow(2, (index + 0.5) / CLASSES_IN_A_DOUBLING) - 1;
      }
    }
    return 0;
  }
}
