package dev.mayfly.storage;

/**
 * Judges when an answer is late enough to ask again, for one kind of request. The limit follows the
 * median, and second requests are rationed, so a store that is slow for everyone gets little more
 * load. Thread-safe.
 */
final class Lateness {
  /** About one healthy S3 request in eighty takes longer than this many medians. */
  private static final int MEDIANS = 4;

  private static final double FIRST_MEDIAN_MILLIS = 40;

  /** Below this, a late answer is more likely a busy processor than a lost request. */
  private static final double LEAST_MEDIAN_MILLIS = 25;

  /** Steps up and down by this factor balance at the median. */
  private static final double STEP = 1.1;

  private static final double REPEATS_PER_REQUEST = 0.05;
  private static final double MOST_SAVED_REPEATS = 8;

  private double medianMillis = FIRST_MEDIAN_MILLIS;
  private double repeats = MOST_SAVED_REPEATS / 2;

  synchronized int limitMillis() {
    return (int) (MEDIANS * medianMillis);
  }

  /** A time below zero is that of a write that beat its bytes' allowance, and says nothing. */
  synchronized void answeredAfter(long millis) {
    if (millis >= 0) {
      double moved = millis > medianMillis ? medianMillis * STEP : medianMillis / STEP;
      medianMillis = Math.max(LEAST_MEDIAN_MILLIS, moved);
    }
    repeats = Math.min(MOST_SAVED_REPEATS, repeats + REPEATS_PER_REQUEST);
  }

  /** Spends one second request, if one is left. */
  synchronized boolean mayRepeat() {
    boolean left = repeats >= 1;
    repeats -= left ? 1 : 0;
    return left;
  }
}
