package dev.mayfly.formats.file;

/** How many of a lookup's row groups have needed their other columns, and how many have not. */
public final class Hits {
  private static final int LEAST_FREQUENT = 3;
  private static final int MISSES_PER_HIT = 2;

  private long hits;
  private long misses;

  public void countHit() {
    hits++;
  }

  public void countMiss() {
    misses++;
  }

  /** Whether fetching every column ahead would be quicker than waiting at each hit. */
  public boolean areFrequent() {
    return hits >= LEAST_FREQUENT && MISSES_PER_HIT * hits > misses;
  }
}
