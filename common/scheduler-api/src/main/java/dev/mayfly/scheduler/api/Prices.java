package dev.mayfly.scheduler.api;

/**
 * AWS's list prices in us-east-1, in dollars. Jobs' costs and the platform's meter both use these.
 */
public final class Prices {
  private static final double GB_SECOND = 0.0000166667;
  private static final double INVOCATION = 0.20 / 1_000_000;
  private static final double READ = 0.0004 / 1000;
  private static final double WRITE = 0.005 / 1000;

  private Prices() {}

  /** Lambda's bill. */
  public static double ofWorkers(double gbSeconds, long invocations) {
    return gbSeconds * GB_SECOND + (double) invocations * INVOCATION;
  }

  /** S3's bill for requests. */
  public static double ofRequests(long reads, long writes) {
    return (double) reads * READ + (double) writes * WRITE;
  }
}
