package dev.mayfly.platform.dispatch;

/** Lambda's scaling rule: a bucket that holds ten seconds' worth of starts and refills steadily. */
final class StartRate {
  private static final double PERIOD_NANOS = 10e9;

  private double used;
  private long lastNanos;

  /** Takes one start, unless {@code limit} in ten seconds are used up. A limit of 0 means none. */
  boolean tryStart(int limit, long nowNanos) {
    used = Math.max(0, used - Math.abs(nowNanos - lastNanos) / PERIOD_NANOS * limit);
    lastNanos = nowNanos;
    if (limit == 0) {
      return true;
    }
    if (used + 1 > limit) {
      return false;
    }
    used++;
    return true;
  }
}
