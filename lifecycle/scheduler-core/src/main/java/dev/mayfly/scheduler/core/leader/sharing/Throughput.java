package dev.mayfly.scheduler.core.leader.sharing;

/**
 * The most that the store has been seen to take in a second, with each write's request counted as
 * bytes. Reads soon share the store with writes, so only the start of a rush shows all that it has.
 */
final class Throughput {
  private static final long LEAST_MS = 1000;

  /** Fewer may have begun long before the time in which they ended. */
  private static final int LEAST_WRITES = 32;

  /** In a second. */
  record Rate(double writes, double bytes) {
    private double work() {
      return bytes + writes * StoreCost.BYTES_FOR_A_REQUEST;
    }
  }

  private Rate peak = new Rate(0, 0);
  private long sinceMs;
  private int writes;
  private double bytes;

  void add(double written, long nowMs) {
    bytes += written;
    if (++writes >= LEAST_WRITES && nowMs - sinceMs >= LEAST_MS) {
      double seconds = (double) (nowMs - sinceMs) / 1000;
      peak = atLeast(new Rate(writes / seconds, bytes / seconds));
      sinceMs = nowMs;
      writes = 0;
      bytes = 0;
    }
  }

  /** The peak, or this rate if it is higher. */
  Rate atLeast(Rate other) {
    return other.work() > peak.work() ? other : peak;
  }
}
