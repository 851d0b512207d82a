package dev.mayfly.scheduler.core.leader.fleet;

import dev.mayfly.scheduler.core.leader.context.LeaderContext;

/**
 * How many invocations of a function may be sent. There is no limit until the platform refuses one.
 * Then a probe goes out after each pause and doubles while none is refused, and a worker that ends
 * frees a place.
 */
final class Throttle {
  private static final long SHORTEST_PAUSE_MS = 100;
  private static final long LONGEST_PAUSE_MS = 1600;

  private final LeaderContext context;
  private boolean limited;
  private boolean refusedThisRound;
  private int credit;
  private int probe;
  private long pauseMs;
  private long nextRoundAtMs;
  private long refusedAtMs = LeaderContext.NEVER;

  Throttle(LeaderContext context) {
    this.context = context;
  }

  /** Whether the platform has lately been unable to give more workers. */
  boolean saturated() {
    return context.since(refusedAtMs) <= 2 * LONGEST_PAUSE_MS;
  }

  void refused() {
    if (!limited) {
      limited = true;
      probe = 1;
      pauseMs = SHORTEST_PAUSE_MS;
      nextRoundAtMs = context.nowMs() + pauseMs;
    }
    refusedThisRound = true;
    refusedAtMs = context.nowMs();
    credit = 0;
  }

  /** What was refusing calls has been mended, so the pauses so far say nothing. */
  void reset() {
    limited = false;
    refusedAtMs = LeaderContext.NEVER;
  }

  void placeFreed() {
    if (limited) {
      credit = Math.min(credit + 1, context.settings.slots());
    }
  }

  void tick() {
    if (!limited || context.nowMs() < nextRoundAtMs) {
      return;
    }
    if (!refusedThisRound) {
      probe *= 2;
      pauseMs = probe > 2 ? SHORTEST_PAUSE_MS : pauseMs;
      limited = probe < context.settings.slots();
    } else if (probe > 2) {
      probe /= 2;
    } else {
      probe = 1;
      pauseMs = Math.min(LONGEST_PAUSE_MS, pauseMs * 2);
    }
    refusedThisRound = false;
    credit = probe;
    nextRoundAtMs = context.nowMs() + pauseMs;
  }

  /** Returns whether one more invocation may go now. */
  boolean take() {
    if (limited && credit > 0) {
      credit--;
      return true;
    }
    return !limited;
  }
}
