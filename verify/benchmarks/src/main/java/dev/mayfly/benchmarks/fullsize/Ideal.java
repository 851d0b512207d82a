package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.pool.ClickTable;
import dev.mayfly.benchmarks.pool.Events;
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
    return of(workSeconds(shape, clicks, workers, actual), clicks.files(), workers, readShare);
  }

  static Ideal of(Form form, Events events, int workers, double readShare, Profile actual) {
    double work =
        Math.max(
            linkSeconds((double) form.leastBytes(events), actual), form.referenceSeconds(events));
    return of(work, events.files(), workers, readShare);
  }

  private static Ideal of(double work, int files, int workers, double readShare) {
    return new Ideal(
        Math.max(work / workers, files / (readShare * S3Limits.READS_PER_SECOND)),
        Prices.ofWorkers(work * WORKER_GB, 0) + Prices.ofRequests(files, 0));
  }

  /** What one link takes for these bytes. */
  static double linkSeconds(double bytes, Profile actual) {
    return bytes / ((actual.bandwidthMbit() > 0 ? actual : Profile.AWS).bandwidthMbit() * 1e6 / 8);
  }

  /** Of all workers together, on Lambda's links. */
  static double workSeconds(Shape shape, ClickTable clicks, int workers) {
    return workSeconds(shape, clicks, workers, Profile.AWS);
  }

  private static double workSeconds(Shape shape, ClickTable clicks, int workers, Profile links) {
    return Math.max(
        linkSeconds(shape.leastBytes(clicks, workers), links),
        (double) clicks.rows() / clicks.referenceRowsPerSecond());
  }
}
