package dev.mayfly.storage;

/**
 * Estimates how long written bytes may still be on their way, since sockets' buffers take megabytes
 * at once. It goes by the fastest transfer so far, which the link is known to match. Thread-safe.
 */
final class UplinkEstimate {
  /** Leaves a margin below a function's link, which is faster only in short bursts. */
  private static final double MOST_BYTES_PER_MILLI = 50_000;

  private static final double TRUSTED_SHARE = 2.0 / 3;

  /** A short transfer may have passed in a burst. */
  private static final long LEAST_SAMPLE_BYTES = 256 << 10;

  private double bytesPerMilli = 1_000;
  private long unansweredBytes;

  /** Notes a transfer, in either direction, whose request was begun at a time. */
  synchronized void carried(long bytes, long beganNanos) {
    if (bytes >= LEAST_SAMPLE_BYTES) {
      double speed = (double) bytes * 1e6 / (double) Math.max(1, System.nanoTime() - beganNanos);
      bytesPerMilli = Math.clamp(TRUSTED_SHARE * speed, bytesPerMilli, MOST_BYTES_PER_MILLI);
    }
  }

  synchronized void sending(long bytes) {
    unansweredBytes += bytes;
  }

  synchronized void ended(long bytes) {
    unansweredBytes -= bytes;
  }

  synchronized long drainMillis() {
    return (long) ((double) unansweredBytes / bytesPerMilli);
  }
}
