package dev.mayfly.storage.http;

/**
 * Judges when a large write has hung, by how long such writes take at present. One client makes too
 * few to know that, so it is told the speed that others get. Thread-safe.
 */
public final class UsualWrites {
  /** No write is taken for hung by its usual time. */
  public static final long NEVER = Integer.MAX_VALUE;

  private static final int TIMES_THE_USUAL = 4;

  /** A lost packet or a collection can hold up a healthy write for nearly this long. */
  private static final long LEAST_MILLIS = 1_000;

  private double toldBytesPerMilli;
  private double ownBytesPerMilli = Double.POSITIVE_INFINITY;

  /** Zero says that the speed is unknown. */
  public synchronized void expect(long bytesPerSecond) {
    toldBytesPerMilli = (double) bytesPerSecond / 1000;
  }

  /** This client's link may be slower than the others'. */
  public synchronized void wrote(int bytes, long millis) {
    ownBytesPerMilli = (double) bytes / (double) Math.max(1, millis);
  }

  /** For how long nothing may be seen of a write of this size, or {@link #NEVER}. */
  public synchronized long hungAfterMillis(int bytes) {
    double usualMillis = bytes / Math.min(toldBytesPerMilli, ownBytesPerMilli);
    return toldBytesPerMilli > 0
        ? Math.clamp((long) (TIMES_THE_USUAL * usualMillis), LEAST_MILLIS, NEVER)
        : NEVER;
  }
}
