package dev.mayfly.operators.percentile;

import java.util.Arrays;

/** Different values in ascending order, and how many rows have each. It never changes. */
final class Tally {
  final long[] values;
  final long[] counts;
  final int size;

  private Tally(long[] values, long[] counts, int size) {
    boolean wasteful = size < values.length / 2;
    this.values = wasteful ? Arrays.copyOf(values, size) : values;
    this.counts = wasteful ? Arrays.copyOf(counts, size) : counts;
    this.size = size;
  }

  /** Tallies the first of some values, of which there is at least one. It sorts them in place. */
  static Tally of(long[] given, int rows) {
    Arrays.sort(given, 0, rows);
    long[] values = new long[rows];
    long[] counts = new long[rows];
    int last = 0;
    long before = given[0];
    for (int row = 0; row < rows; row++) {
      long change = given[row] ^ before;
      last += (int) ((change | -change) >>> 63);
      before = given[row];
      values[last] = before;
      counts[last]++;
    }
    return new Tally(values, counts, last + 1);
  }

  /** Reads all of a run that was just opened. */
  static Tally of(RunReader run) {
    long[] values = new long[run.entries()];
    long[] counts = new long[run.entries()];
    int size = 0;
    while (run.nextPage()) {
      size = run.readPage(values, counts, size);
    }
    return new Tally(values, counts, size);
  }

  Tally plus(Tally other) {
    long[] allValues = new long[size + other.size];
    long[] allCounts = new long[size + other.size];
    int own = 0;
    int theirs = 0;
    int all = 0;
    for (; own < size && theirs < other.size; all++) {
      // It has no branch on the values, which would be a coin's toss.
      int takesOwn = values[own] <= other.values[theirs] ? 1 : 0;
      int takesTheirs = values[own] >= other.values[theirs] ? 1 : 0;
      allValues[all] = Math.min(values[own], other.values[theirs]);
      allCounts[all] = takesOwn * counts[own] + takesTheirs * other.counts[theirs];
      own += takesOwn;
      theirs += takesTheirs;
    }
    Tally rest = own < size ? this : other;
    int from = own < size ? own : theirs;
    System.arraycopy(rest.values, from, allValues, all, rest.size - from);
    System.arraycopy(rest.counts, from, allCounts, all, rest.size - from);
    return new Tally(allValues, allCounts, all + rest.size - from);
  }
}
