package dev.mayfly.scheduler.core.leader.executors;

/** An attempt's reads of storage, and the time in which it made them. Older ones count for less. */
public final class RecentReads {
  private static final double FADE_SECONDS = 2;

  private double count;
  private double seconds;
  private long total = -1;
  private long heardAtMs;

  /** Hears how many reads its worker has made in all. */
  void observe(long nowTotal, long nowMs) {
    if (total >= 0) {
      double passed = (double) (nowMs - heardAtMs) / 1000;
      double kept = StrictMath.exp(-passed / FADE_SECONDS);
      count = count * kept + (double) Math.max(0, nowTotal - total);
      seconds = seconds * kept + passed;
    }
    total = nowTotal;
    heardAtMs = nowMs;
  }

  public double count() {
    return count;
  }

  public double seconds() {
    return seconds;
  }
}
