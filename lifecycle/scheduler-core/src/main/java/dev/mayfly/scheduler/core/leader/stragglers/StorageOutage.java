package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells a stalled store from stalled workers. While storage holds up many attempts at once, their
 * successors would wait as long, so the wait is not held against them. It stays bounded: a worker's
 * storage client gives up, and the attempt then fails with that cause.
 */
public final class StorageOutage {
  /** Fewer may be one bad worker or link each. */
  private static final int FEWEST = 8;

  /** One attempt in this many must be held up. */
  private static final int ONE_IN = 20;

  private StorageOutage() {}

  /** Excuses the attempts that storage holds up, if they are many. */
  public static void review(Executors executors, long nowMs) {
    int attempts = 0;
    List<LiveAttempt> heldUp = new ArrayList<>();
    for (ExecutorProxy proxy : executors.all()) {
      if (proxy.attempt != null) {
        attempts++;
        if (proxy.attempt.heldUpByStorage(proxy.heardAtMs)) {
          heldUp.add(proxy.attempt);
        }
      }
    }
    if (heldUp.size() >= Math.max(FEWEST, attempts / ONE_IN)) {
      heldUp.forEach(attempt -> attempt.excuse(nowMs));
    }
  }
}
