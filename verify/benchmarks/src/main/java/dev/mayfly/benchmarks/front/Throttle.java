package dev.mayfly.benchmarks.front;

import java.util.concurrent.TimeUnit;

/**
 * Makes the store as slow as a busy one: all connections together get one rate for writes, and one
 * for reads, in small turns. Thread-safe.
 *
 * @param up paces what goes to the store
 * @param down paces what comes back. It may be the same lane
 */
public record Throttle(Lane up, Lane down) {
  public static final Throttle NONE = separate(Double.POSITIVE_INFINITY);

  /** Each way has this rate. */
  public static Throttle separate(double bytesPerSecond) {
    return new Throttle(new Lane(bytesPerSecond), new Lane(bytesPerSecond));
  }

  /** Reads and writes share this rate. */
  public static Throttle shared(double bytesPerSecond) {
    Lane both = new Lane(bytesPerSecond);
    return new Throttle(both, both);
  }

  /** Published files and manifests pass freely, since they do not grow with the fleet. */
  Throttle of(Request request) {
    return request.isPublished() ? NONE : this;
  }

  /** One queue of bytes. */
  public static final class Lane {
    private static final int TURN_BYTES = 32 << 10;
    private static final int FREE_TURN_BYTES = 256 << 10;
    private static final long BURST_NANOS = 50_000_000;

    /** A request's head or a short reply counts, but does not wait. */
    private static final int SMALL_BYTES = 2 << 10;

    private final double nanosPerByte;
    private long freeAtNanos = System.nanoTime();

    private Lane(double bytesPerSecond) {
      nanosPerByte = 1e9 / bytesPerSecond;
    }

    /** The most that a connection should pass at once. */
    int turnBytes() {
      return nanosPerByte == 0 ? FREE_TURN_BYTES : TURN_BYTES;
    }

    void pass(int bytes) throws InterruptedException {
      if (nanosPerByte > 0) {
        long due = reserve(bytes);
        TimeUnit.NANOSECONDS.sleep(bytes > SMALL_BYTES ? due - System.nanoTime() : 0);
      }
    }

    private synchronized long reserve(int bytes) {
      freeAtNanos =
          Math.max(freeAtNanos, System.nanoTime() - BURST_NANOS) + (long) (bytes * nanosPerByte);
      return freeAtNanos;
    }
  }
}
