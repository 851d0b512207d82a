package dev.mayfly.api.task;

import java.time.Duration;

/**
 * How fast a worker's link and the store are, as the cluster's operator has set it. Plans and reads
 * are shaped by it, and their results never depend on it.
 *
 * @param linkBytesPerSecond of one worker, each way
 * @param storeBytesPerSecond for all workers together, each way. It is infinite where only their
 *     links limit them
 * @param readsPerSecond the requests that the whole cluster may make
 * @param writesPerSecond likewise
 * @param latency until a read's first byte
 * @param share the part of the store's rates that other jobs leave to this one, up to 1
 * @param scratchBuckets those that hold exchanges and spills, each of which has these request rates
 */
public record Speeds(
    double linkBytesPerSecond,
    double storeBytesPerSecond,
    double readsPerSecond,
    double writesPerSecond,
    Duration latency,
    double share,
    int scratchBuckets) {
  /** Functions with 2 GB, and four fifths of the requests that S3 serves under one prefix. */
  public static final Speeds CLOUD =
      new Speeds(78_125_000, Double.POSITIVE_INFINITY, 4400, 2800, Duration.ofMillis(30), 1);

  /** With no scratch buckets. */
  public Speeds(
      double linkBytesPerSecond,
      double storeBytesPerSecond,
      double readsPerSecond,
      double writesPerSecond,
      Duration latency,
      double share) {
    this(
        linkBytesPerSecond,
        storeBytesPerSecond,
        readsPerSecond,
        writesPerSecond,
        latency,
        share,
        0);
  }

  /** Scans read evenly, so they need none of the fifth that the budget keeps for bursts. */
  public double scanReadsPerSecond() {
    return readsPerSecond * 5 / 4;
  }

  /** What each of so many workers can move at once, by its link and its part of the store. */
  public double bytesPerSecondOfEach(int workers) {
    return Math.min(linkBytesPerSecond, storeBytesPerSecond * share / workers);
  }

  /** What a link carries in the time that each of a cluster's workers must leave between reads. */
  public long bytesPerRead(int slots) {
    return (long) (Math.min(linkBytesPerSecond * slots, storeBytesPerSecond) / readsPerSecond);
  }
}
