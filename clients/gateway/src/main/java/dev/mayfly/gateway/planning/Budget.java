package dev.mayfly.gateway.planning;

import java.util.HashMap;
import java.util.Map;

/** Bytes of memory, of which one user may hold an eighth. Thread-safe. */
public final class Budget {
  private final long total;
  private final Map<String, Long> held = new HashMap<>();
  private long used;

  public Budget(long total) {
    this.total = total;
  }

  public synchronized boolean tryTake(String user, long bytes) {
    boolean fits = used + bytes <= total && held.getOrDefault(user, 0L) + bytes <= total / 8;
    if (fits) {
      used += bytes;
      held.merge(user, bytes, Long::sum);
    }
    return fits;
  }

  public synchronized void giveBack(String user, long bytes) {
    used -= bytes;
    held.merge(user, -bytes, Long::sum);
  }
}
