package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.pool.ClickTable;
import dev.mayfly.platform.profile.Profile;
import dev.mayfly.scheduler.api.Prices;
import dev.mayfly.storage.server.faults.S3Limits;

/**
 * The time and price of a job whose workers' links, or else cores, are full from its first moment
 * to its last.
 */
record Ideal(double seconds, double dollars) {
  private static final double LINK_BYTES_PER_SECOND = Profile.AWS.bandwidthMbit() * 1e6 / 8;
  private static final double WORKER_GB = Profile.AWS.memoryMb() / 1024.0;

  /** The time is never less than one read of each file at its prefix's rate. */
  static Ideal of(Shape shape, ClickTable clicks, int workers, double readShare) {
    double work = workSeconds(shape, clicks, workers);
    return new Ideal(
        Math.max(work / workers, (double) clicks.files() / (readShare * S3Limits.READS_PER_SECOND)),
        Prices.ofWorkers(work * WORKER_GB, 0) + Prices.ofRequests(clicks.files(), 0));
  }

  /** Of all workers together. */
  static double workSeconds(Shape shape, ClickTable clicks, int workers) {
    return Math.max(
        shape.leastBytes(clicks, workers) / LINK_BYTES_PER_SECOND,
        (double) clicks.rows() / clicks.referenceRowsPerSecond());
  }
}
