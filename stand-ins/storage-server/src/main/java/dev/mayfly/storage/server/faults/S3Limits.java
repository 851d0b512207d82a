package dev.mayfly.storage.server.faults;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Amazon S3's time to the first byte, its speed on one connection, and its request rates for each
 * top-level prefix. Thread-safe.
 *
 * <p>The times are those that Bodner et al. measured (arXiv 2501.07771), and the late requests are
 * Starling's (SIGMOD 2020). The speed is the median of Durner et al. (VLDB 2023).
 */
public final class S3Limits {
  public static final int READS_PER_SECOND = 5_500;
  public static final int WRITES_PER_SECOND = 3_500;

  /** As an option's default. */
  public static final String CONNECTION_MIB = "55";

  private static final double MEDIAN_READ_MILLIS = 27;
  private static final double MEDIAN_WRITE_MILLIS = 40;

  /** The spread of a log-normal time whose 95th percentile is 75 ms when its median is 27. */
  private static final double SIGMA = 0.621;

  private static final double LATE_SHARE = 0.003;
  private static final double LEAST_LATE_MILLIS = 250;
  private static final double MOST_LATE_MILLIS = 1_250;
  private static final long SECOND_NANOS = 1_000_000_000;

  /** Beyond this, prefixes that have been quiet for a second are forgotten. */
  private static final int MAX_PREFIXES = 10_000;

  private record Budget(String prefix, boolean write) {}

  private final double share;
  private final double connectionMib;

  /** When the requests admitted so far would have been served at exactly the rate. */
  private final Map<Budget, Long> servedAtNanos = new HashMap<>();

  /** With the usual speed of a connection. */
  public S3Limits(double share) {
    this(share, Double.parseDouble(CONNECTION_MIB));
  }

  /**
   * Sets the limits.
   *
   * @param share the part of each rate that falls to this server, if others serve the rest
   * @param connectionMib the MiB a second that one connection can read, or zero for any number
   */
  public S3Limits(double share, double connectionMib) {
    if (connectionMib < 0) {
      throw new IllegalArgumentException("a connection's speed can't be negative");
    }
    this.share = share;
    this.connectionMib = connectionMib;
  }

  /** How fast an object's data may be sent on one connection. It may be infinite. */
  public double connectionBytesPerSecond() {
    return connectionMib == 0 ? Double.POSITIVE_INFINITY : connectionMib * (1 << 20);
  }

  /** Draws the wait before a reply starts. */
  public static Duration firstByte(boolean write, RandomGenerator random) {
    double millis =
        (write ? MEDIAN_WRITE_MILLIS : MEDIAN_READ_MILLIS)
            * Math.exp(SIGMA * random.nextGaussian());
    if (random.nextDouble() < LATE_SHARE) {
      millis += random.nextDouble(LEAST_LATE_MILLIS, MOST_LATE_MILLIS);
    }
    return Duration.ofNanos((long) (millis * 1e6));
  }

  /** Counts a request, unless its prefix is a whole second's requests ahead of the rate. */
  public synchronized boolean admit(String key, boolean write, long nowNanos) {
    if (servedAtNanos.size() >= MAX_PREFIXES) {
      servedAtNanos.values().removeIf(served -> served - nowNanos < 0);
    }
    Budget budget = new Budget(key.substring(0, key.indexOf('/') + 1), write);
    long backlog = Math.max(0, servedAtNanos.getOrDefault(budget, nowNanos) - nowNanos);
    if (backlog >= SECOND_NANOS) {
      return false;
    }
    double rate = share * (write ? WRITES_PER_SECOND : READS_PER_SECOND);
    servedAtNanos.put(budget, nowNanos + backlog + (long) Math.ceil(SECOND_NANOS / rate));
    return true;
  }
}
