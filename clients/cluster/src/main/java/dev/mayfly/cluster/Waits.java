package dev.mayfly.cluster;

import dev.mayfly.client.Parallel;
import java.io.IOException;
import java.time.Duration;

/** Polling, for what other processes do. */
final class Waits {
  private static final Duration POLL = Duration.ofMillis(20);

  private Waits() {}

  interface Condition {
    boolean holds() throws IOException;
  }

  /** Returns whether the condition came to hold within the limit. */
  static boolean until(Duration limit, Condition condition) throws IOException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      try {
        Thread.sleep(POLL);
      } catch (InterruptedException e) {
        throw Parallel.interrupted();
      }
    }
    return true;
  }
}
