package dev.mayfly.scheduler.core.leader.sharing;

/**
 * Learns how many attempts may write at once: as many as the store serves at a speed that keeps
 * their requests far from every timeout. A store with no limit of its own soon has none here.
 */
final class WriteLimit {
  private static final int FIRST = 32;

  /** The store stays busy between turns, and one that hangs leaves room for others. */
  private static final int LEAST = 3;

  /** One part of an upload in a second, which is a fifth of a function's link. */
  private static final double AIMED_BYTES_PER_SECOND = 16e6;

  /** A turn may take this much longer, or half as long again as the shortest, for its requests. */
  private static final double REQUEST_SECONDS = 0.25;

  /** The store is taken to be full once slow turns outnumber quick ones by this many. */
  private static final int SLOW_TURNS = 8;

  private double writers;
  private double fastest;
  private double shortest = Double.POSITIVE_INFINITY;
  private int slowTurns;
  private double capacity = Double.POSITIVE_INFINITY;
  private double usualBytes;
  private double usualSeconds;

  /** The most writers among whom the store has been full. */
  private int fullCrowd;

  WriteLimit(int buckets) {
    writers = (double) FIRST * buckets;
  }

  int writers() {
    return (int) writers;
  }

  double fastest() {
    return fastest;
  }

  /** The bytes a second that the store took when it was full. Infinite if it has not been. */
  double capacity() {
    return capacity;
  }

  /** Of the last few turns. */
  double usualBytes() {
    return usualBytes;
  }

  double usualSeconds() {
    return usualSeconds;
  }

  /** Of the last few turns, or zero if there has been none. */
  long usualBytesPerSecond() {
    return usualSeconds == 0 ? 0 : (long) (usualBytes / usualSeconds);
  }

  /** Forgets the capacity, which may have been that of a passing fault. */
  void forgetCapacity() {
    capacity = Double.POSITIVE_INFINITY;
    fullCrowd = 0;
  }

  /**
   * Takes in a turn that was one of {@code crowd}, and returns whether it showed a full store. Over
   * a round of turns, the limit moves to the number among whom the same bytes a second would give
   * each the aimed speed.
   */
  boolean turnEnded(double bytes, double seconds, int crowd) {
    fastest = Math.max(fastest, bytes / seconds);
    shortest = Math.min(shortest, seconds);
    // Where the workers' own links are slow, fewer writers would be no faster.
    double aim = Math.clamp(fastest / 2, 1, AIMED_BYTES_PER_SECOND);
    double ratio = Math.max(bytes / aim + REQUEST_SECONDS, 1.5 * shortest) / seconds;
    // A few fast writers say little about many.
    double shown = Math.max(writers, crowd * ratio);
    boolean slow = crowd >= LEAST && ratio < 1.25;
    slowTurns = Math.clamp(slowTurns + (slow ? 1 : -1), 0, SLOW_TURNS);
    boolean full = slowTurns == SLOW_TURNS;
    // Room that nobody uses must not have to be taken away one turn at a time.
    double most = full && ratio < 1 ? Math.clamp(1.5 * crowd, LEAST, writers) : shown;
    writers = Math.clamp(writers + ratio - 1, LEAST, most);
    double taken = crowd * bytes / seconds;
    double weight = usualBytes == 0 ? 1 : 1.0 / SLOW_TURNS;
    usualBytes += weight * (bytes - usualBytes);
    usualSeconds += weight * (seconds - usualSeconds);
    fullCrowd = full ? Math.max(fullCrowd, crowd) : fullCrowd;
    // The last writers of a stage are few and slow, and say nothing of what the store could take.
    if ((full && 2 * crowd >= fullCrowd) || taken > capacity) {
      capacity = Double.isInfinite(capacity) ? taken : capacity + (taken - capacity) / SLOW_TURNS;
    }
    return full;
  }
}
