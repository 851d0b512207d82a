package dev.mayfly.scheduler.api;

import java.util.Objects;

/**
 * The profile of the workers' links and of the store, by which jobs are planned and paced.
 *
 * @param linkMbit of one worker, each way
 * @param storeMbit for all workers together, each way, or zero where only their links limit them
 * @param readsPerSecond the requests that all jobs together may make
 * @param writesPerSecond likewise
 * @param latencyMs until a read's first byte
 * @param findsReadRate whether scans may read more than that, if the store turns out to serve more
 * @param scratchBuckets those that hold exchanges and spills, each of which has these request
 *     rates. An earlier release leaves it out
 */
public record ClusterSpeeds(
    int linkMbit,
    int storeMbit,
    int readsPerSecond,
    int writesPerSecond,
    int latencyMs,
    boolean findsReadRate,
    Integer scratchBuckets) {
  /** Functions with 2 GB, and four fifths of the requests that S3 serves under one prefix. */
  public static final ClusterSpeeds DEFAULTS = new ClusterSpeeds(625, 0, 4400, 2800, 30, true, 0);

  private static final double BYTES_PER_MBIT = 125_000;

  public ClusterSpeeds {
    scratchBuckets = Objects.requireNonNullElse(scratchBuckets, 0);
    if (linkMbit < 1 || readsPerSecond < 1 || writesPerSecond < 1) {
      throw new IllegalArgumentException(
          "the link's speed and the store's request rates must be positive");
    }
    if (storeMbit < 0 || latencyMs < 0) {
      throw new IllegalArgumentException("the store's speed and latency can't be negative");
    }
  }

  /** With a rate of reads that is a limit. */
  public ClusterSpeeds(
      int linkMbit, int storeMbit, int readsPerSecond, int writesPerSecond, int latencyMs) {
    this(linkMbit, storeMbit, readsPerSecond, writesPerSecond, latencyMs, false, 0);
  }

  public ClusterSpeeds withScratchBuckets(int count) {
    return new ClusterSpeeds(
        linkMbit, storeMbit, readsPerSecond, writesPerSecond, latencyMs, findsReadRate, count);
  }

  /** How many buckets share the requests of a large exchange. */
  public int exchangeBuckets() {
    return Math.max(1, scratchBuckets);
  }

  /** Scans read evenly, so they need none of the fifth that the budget keeps for bursts. */
  public int scanReadsPerSecond() {
    return Math.toIntExact(Math.min(Integer.MAX_VALUE / 2, readsPerSecond * 5L / 4));
  }

  public double linkBytesPerSecond() {
    return linkMbit * BYTES_PER_MBIT;
  }

  /** Infinite where only the links limit it. */
  public double storeBytesPerSecond() {
    return storeMbit == 0 ? Double.POSITIVE_INFINITY : storeMbit * BYTES_PER_MBIT;
  }
}
