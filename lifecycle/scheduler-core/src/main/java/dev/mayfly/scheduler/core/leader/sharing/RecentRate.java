package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.leader.context.LeaderContext;

/** How often something has happened in about the last second. */
public final class RecentRate {
  private static final double MEMORY_MS = 1000;

  private final LeaderContext context;
  private double count;
  private long countedAtMs;

  public RecentRate(LeaderContext context) {
    this.context = context;
  }

  public void note() {
    count = faded() + 1;
    countedAtMs = context.nowMs();
  }

  /** How many more can be expected in a time. */
  public int within(long millis) {
    return (int) (faded() * (double) millis / MEMORY_MS);
  }

  private double faded() {
    return count * StrictMath.exp((double) -context.since(countedAtMs) / MEMORY_MS);
  }
}
