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
  private static final double WORKER_GB = Profile.AWS.memoryMb() / 1024.0;

  /**
   * The time is never less than one read of each file at its prefix's rate. A link with no cap
   * counts as Lambda's.
   */
  static Ideal of(Shape shape, ClickTable clicks, int workers, double readShare, Profile actual) {
    double work =
        workSeconds(shape, clicks, workers, actual.bandwidthMbit() > 0 ? actual : Profile.AWS);
    return new Ideal(
        Math.max(work / workers, (double) clicks.files() / (readShare * S3Limits.READS_PER_SECOND)),
        Prices.ofWorkers(work * WORKER_GB, 0) + Prices.ofRequests(clicks.files(), 0));
  }

  /** Of all workers together, on Lambda's links. */
  static double workSeconds(Shape shape, ClickTable clicks, int workers) {
    return workSeconds(shape, clicks, workers, Profile.AWS);
  }

  private static double workSeconds(Shape shape, ClickTable clicks, int workers, Profile links) {
    return Math.max(
        shape.leastBytes(clicks, workers) / (links.bandwidthMbit() * 1e6 / 8),
        (double) clicks.rows() / clicks.referenceRowsPerSecond());
  }
}
