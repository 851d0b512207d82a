package dev.mayfly.storage.http;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds a reply that arrives far more slowly than those from the store's other addresses. If this
 * process's own link or the whole store is slow, they all are. Thread-safe.
 */
public final class ReadSpeeds {
  private static final long SAMPLE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long KEPT_NANOS = Duration.ofSeconds(10).toNanos();

  /** A shorter reply says little of its address's speed. */
  private static final long LEAST_BYTES = 1 << 20;

  /** Healthy connections to S3 differ by nearly this much. */
  private static final int LAG = 4;

  private record Sample(double bytesPerNano, long atNanos) {}

  private final Map<InetSocketAddress, Sample> latest = new HashMap<>();

  /** Follows one reply, for one thread. */
  public final class Meter {
    private final InetSocketAddress address;
    private long beganNanos;
    private long waitedNanos;
    private long bytes;

    private Meter(InetSocketAddress address, long nowNanos) {
      this.address = address;
      beganNanos = nowNanos;
    }

    /**
     * Counts one read, and says whether the rest would come much sooner from elsewhere. The time
     * between two reads is the reader's, so it is not held against this address.
     */
    public boolean lags(int count, long left, long askedNanos, long nowNanos) {
      bytes += count;
      waitedNanos += nowNanos - askedNanos;
      long elapsedNanos = nowNanos - beganNanos;
      if (elapsedNanos < SAMPLE_NANOS && (left > 0 || bytes < LEAST_BYTES)) {
        return false;
      }
      double usual =
          exchange(address, new Sample((double) bytes / (double) elapsedNanos, nowNanos));
      boolean lags = (double) (LAG * bytes) < usual * (double) waitedNanos && left > bytes;
      beganNanos = nowNanos;
      waitedNanos = 0;
      bytes = 0;
      return lags;
    }
  }

  public Meter meter(InetSocketAddress address, long nowNanos) {
    return new Meter(address, nowNanos);
  }

  /** Keeps a sample, and returns the median of the other addresses' latest, or zero. */
  private synchronized double exchange(InetSocketAddress address, Sample sample) {
    latest.remove(address);
    latest.values().removeIf(old -> sample.atNanos() - old.atNanos() > KEPT_NANOS);
    double[] others = latest.values().stream().mapToDouble(Sample::bytesPerNano).sorted().toArray();
    latest.put(address, sample);
    return others.length == 0 ? 0 : others[(others.length - 1) / 2];
  }
}
