package dev.mayfly.scheduler.server.http;

import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.util.HashMap;
import java.util.Map;

/**
 * The heap that open requests hold. What untrusted users send by themselves gets only a share, so
 * that it can shut nobody else out. Thread-safe.
 */
final class OpenRequests {
  private final long total;
  private final Map<String, Long> held = new HashMap<>();

  OpenRequests(long total) {
    this.total = total;
  }

  /** Takes bytes or refuses the request, and returns what gives them back. */
  synchronized Runnable take(Access access, long bytes) {
    // No user's name has a space.
    Map<String, Long> limits =
        access.trusted() || access.throughGateway()
            ? Map.of("all users", total)
            : Map.of(
                "all users",
                total,
                "all untrusted",
                total / 4,
                access.caller().analyst(),
                total / 128);
    limits.forEach(
        (account, limit) -> {
          if (held.getOrDefault(account, 0L) + bytes > limit) {
            throw new RefusedException(
                new Refusal(
                    Refusal.Reason.OVERLOADED, "the scheduler has too many requests open", 1));
          }
        });
    add(limits, bytes);
    return () -> add(limits, -bytes);
  }

  private synchronized void add(Map<String, Long> accounts, long bytes) {
    accounts.keySet().forEach(account -> held.merge(account, bytes, Long::sum));
  }
}
