package dev.mayfly.scheduler.core.leader.sharing;

/**
 * Learns how many attempts may write at once: as many as the store serves at a speed that keeps
 * their requests far from every timeout. A store with no limit of its own soon has none here.
 */
final class WriteLimit {
  /** Any store bears this many, and a few that hang leave room for others. */
  private static final int LEAST = 32;

  /** One part of an upload in a second, which is a fifth of a function's link. */
  private static final double AIMED_BYTES_PER_SECOND = 16e6;

  private double writers = LEAST;
  private double fastest;

  int writers() {
    return (int) writers;
  }

  double fastest() {
    return fastest;
  }

  /**
   * Takes in the speed of a turn that was one of {@code crowd}. Over a round of turns, the limit
   * moves to the number among whom the same bytes a second would give each the aimed speed.
   */
  void turnEnded(double bytesPerSecond, int crowd) {
    fastest = Math.max(fastest, bytesPerSecond);
    // Where the workers' own links are slow, fewer writers would be no faster.
    double aim = Math.clamp(fastest / 2, 1, AIMED_BYTES_PER_SECOND);
    double ratio = bytesPerSecond / aim;
    // A few fast writers say little about many.
    double shown = Math.max(writers, crowd * ratio);
    writers = Math.clamp(writers + ratio - 1, LEAST, shown);
  }
}
