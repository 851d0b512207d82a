package dev.mayfly.http;

/** Keeps one sender to a rate. Time in which it sent nothing is not made up for. */
public final class Pace {
  /** The most that should be sent at once. */
  public static final int TURN_BYTES = 256 << 10;

  /** A sender that was woken late may catch up by this much. */
  private static final long CATCH_UP_NANOS = 20_000_000;

  private final double bytesPerSecond;
  private long dueNanos = System.nanoTime();

  public Pace(double bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Counts bytes that have been sent, and returns the nanoseconds to wait before any more. */
  public long after(long bytes) {
    long now = System.nanoTime();
    dueNanos = Math.max(dueNanos, now - CATCH_UP_NANOS) + (long) (bytes * 1e9 / bytesPerSecond);
    return Math.max(0, dueNanos - now);
  }
}
