package dev.mayfly.platform.dispatch;

import java.util.HashMap;
import java.util.Map;

/**
 * Lambda's scaling rule: each function has a bucket that holds ten seconds' worth of starts and
 * refills steadily.
 */
final class StartRate {
  private static final long PERIOD_NANOS = 10_000_000_000L;

  /** When each function's bucket will be full again. One that is full has no entry. */
  private final Map<String, Long> fullAtNanos = new HashMap<>();

  /** Takes one start, unless {@code limit} in ten seconds are used up. A limit of 0 means none. */
  boolean tryStart(String function, int limit, long nowNanos) {
    fullAtNanos.values().removeIf(full -> limit == 0 || full - nowNanos <= 0);
    if (limit == 0) {
      return true;
    }
    long full = fullAtNanos.getOrDefault(function, nowNanos) + PERIOD_NANOS / limit;
    if (full - nowNanos > PERIOD_NANOS) {
      return false;
    }
    fullAtNanos.put(function, full);
    return true;
  }
}
