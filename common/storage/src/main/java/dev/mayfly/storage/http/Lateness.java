package dev.mayfly.storage.http;

/**
 * Judges when an answer is late enough to ask again, for one kind of request. The limit follows the
 * median, and second requests are rationed. But a store fills in an instant, often at a few nodes
 * only, and a worker may make too few requests to move a median. So one slow answer raises the
 * limit at once, for a while. Thread-safe.
 */
public final class Lateness {
  /** About one healthy S3 request in eighty takes longer than this many medians. */
  private static final int MEDIANS = 4;

  private static final double FIRST_MEDIAN_MILLIS = 40;

  /** Below this, a late answer is more likely a busy processor than a lost request. */
  private static final double LEAST_MEDIAN_MILLIS = 25;

  /** Steps up and down by this factor balance at the median. */
  private static final double STEP = 1.1;

  /** A wait of up to this many times the slowest recent answer is not late. */
  private static final int SLOWEST_ANSWERS = 2;

  /** That answer is forgotten after this long, and fades by a step with each later one. */
  private static final long SLOWEST_KEPT_NANOS = 5_000_000_000L;

  private static final double REPEATS_PER_REQUEST = 0.05;
  private static final double MOST_SAVED_REPEATS = 8;

  /** So there are none once a tenth of the requests are throttled. */
  private static final double REPEATS_LOST_WHEN_THROTTLED = 0.5;

  private double medianMillis = FIRST_MEDIAN_MILLIS;
  private double repeats = MOST_SAVED_REPEATS / 2;
  private double slowestMillis;
  private long slowestAtNanos;

  public synchronized int limitMillis(long nowNanos) {
    return (int) Math.max(MEDIANS * medianMillis, SLOWEST_ANSWERS * slowestMillis(nowNanos));
  }

  /** The store answered, so a wait of this length did not mean that the request was lost. */
  public synchronized void answeredAfter(long millis, long nowNanos) {
    slowestMillis = slowestMillis(nowNanos) / STEP;
    if (millis > slowestMillis) {
      slowestMillis = (double) millis;
      slowestAtNanos = nowNanos;
    }
    // A time below zero is that of a write that beat its bytes' allowance, and says nothing.
    if (millis >= 0) {
      double moved = millis > medianMillis ? medianMillis * STEP : medianMillis / STEP;
      medianMillis = Math.max(LEAST_MEDIAN_MILLIS, moved);
    }
    repeats = Math.min(MOST_SAVED_REPEATS, repeats + REPEATS_PER_REQUEST);
  }

  /** The store is at its request rate, where a second request only takes the place of a first. */
  public synchronized void throttled() {
    repeats = Math.max(0, repeats - REPEATS_LOST_WHEN_THROTTLED);
  }

  /** Spends one second request, if one is left. */
  public synchronized boolean mayRepeat() {
    boolean left = repeats >= 1;
    repeats -= left ? 1 : 0;
    return left;
  }

  private double slowestMillis(long nowNanos) {
    return nowNanos - slowestAtNanos < SLOWEST_KEPT_NANOS ? slowestMillis : 0;
  }
}
