package dev.mayfly.gateway.planning;

import java.util.HashMap;
import java.util.Map;

/**
 * Bytes of memory, of which one user may hold an eighth, or one piece that is larger. Thread-safe.
 */
public final class Budget {
  private final long total;
  private final Map<String, Long> held = new HashMap<>();
  private long used;

  public Budget(long total) {
    this.total = total;
  }

  public synchronized boolean tryTake(String user, long bytes) {
    long own = held.getOrDefault(user, 0L);
    boolean fits = used + bytes <= total && (own == 0 || bytes == 0 || own + bytes <= total / 8);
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
