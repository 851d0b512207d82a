package dev.mayfly.scheduler.core.leader;

/**
 * Keeps the last quarter of one of the cluster's limits for analysts who hold next to nothing, so
 * that a few who hold much can't lock the others out.
 */
final class FairRoom {
  private static final int KEPT_PART = 4;

  /** By default that is 2 jobs, or 200 tasks. */
  private static final int SMALL_PART = 5000;

  private FairRoom() {}

  /** How much all together may hold, after an addition by an analyst who holds {@code own}. */
  static long of(long limit, long own) {
    return own <= limit / SMALL_PART ? limit : limit - limit / KEPT_PART;
  }

  static String refusal(String what, String analyst) {
    return "the rest of the cluster's room for %s is kept for analysts who hold less of it than %s"
        .formatted(what, analyst);
  }
}
