package dev.mayfly.scheduler.core.state.catalog;

import java.util.HashMap;
import java.util.Map;

/** Counts what each user holds of something that has one bound for all. */
final class Shares {
  private final Map<String, Long> byUser = new HashMap<>();
  private long total;

  void add(String user, long amount) {
    total += amount;
    if (byUser.merge(user, amount, Long::sum) == 0) {
      byUser.remove(user);
    }
  }

  long total() {
    return total;
  }

  /** A user may hold as much as stays free, so whoever holds little finds room after any other. */
  boolean allow(String user, long more, long bound) {
    return byUser.getOrDefault(user, 0L) + more <= bound - total - more;
  }

  /** Beyond the bound lies a reserve for those who hold little. It takes a hundred to fill it. */
  boolean fitsReserve(String user, long more, long bound, long reserve) {
    return byUser.getOrDefault(user, 0L) + more <= reserve / 100 && total + more <= bound + reserve;
  }
}
