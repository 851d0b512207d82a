package dev.mayfly.storage.http;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The machines behind one endpoint's name. New connections take them in turn, and leave out those
 * that have lagged lately. Thread-safe.
 */
final class Addresses {
  private static final Duration AFTER_LAGGING = Duration.ofSeconds(30);

  /** Finding out that an address is still silent costs a new connection half a second. */
  private static final Duration AFTER_NO_CONNECTION = Duration.ofMinutes(5);

  private final Map<InetSocketAddress, Long> lagsUntilNanos = new HashMap<>();
  private final Map<InetSocketAddress, Long> deadUntilNanos = new HashMap<>();
  private List<InetSocketAddress> latest = List.of();

  /** It starts anywhere, so that workers spread their first connections too. */
  private int turn = ThreadLocalRandom.current().nextInt(1 << 20);

  /** The order in which a new connection tries what the name now stands for. */
  synchronized List<InetSocketAddress> inTurn(
      List<InetSocketAddress> resolved, @Nullable InetSocketAddress unwanted) {
    latest = resolved;
    forgive();
    List<InetSocketAddress> order = new ArrayList<>(resolved);
    Collections.rotate(order, turn++);
    order.sort(
        Comparator.<InetSocketAddress, Boolean>comparing(deadUntilNanos::containsKey)
            .thenComparing(address -> address.equals(unwanted))
            .thenComparing(lagsUntilNanos::containsKey));
    return order;
  }

  synchronized void tried(InetSocketAddress address, boolean connected) {
    if (connected) {
      deadUntilNanos.remove(address);
    } else {
      deadUntilNanos.put(address, System.nanoTime() + AFTER_NO_CONNECTION.toNanos());
    }
  }

  synchronized void lagged(InetSocketAddress address) {
    lagsUntilNanos.put(address, System.nanoTime() + AFTER_LAGGING.toNanos());
  }

  /** Whether a new connection would go to a better address than this one. */
  synchronized boolean isOutdone(InetSocketAddress address) {
    forgive();
    return lagsUntilNanos.containsKey(address) && hasSoundOneBut(address);
  }

  synchronized boolean hasSoundOneBut(InetSocketAddress address) {
    return latest.stream()
        .anyMatch(
            each ->
                !each.equals(address)
                    && !lagsUntilNanos.containsKey(each)
                    && !deadUntilNanos.containsKey(each));
  }

  synchronized boolean allLag() {
    forgive();
    return !lagsUntilNanos.isEmpty() && lagsUntilNanos.keySet().containsAll(latest);
  }

  private void forgive() {
    if (!lagsUntilNanos.isEmpty() || !deadUntilNanos.isEmpty()) {
      long now = System.nanoTime();
      lagsUntilNanos.values().removeIf(until -> now - until > 0);
      deadUntilNanos.values().removeIf(until -> now - until > 0);
    }
  }
}
