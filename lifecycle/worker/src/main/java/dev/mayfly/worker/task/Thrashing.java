package dev.mayfly.worker.task;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notices a heap that is full for all purposes. The serial collector goes on while it frees a
 * single byte, which can take minutes, and towards the end no thread can even send a heartbeat. One
 * thread uses it.
 */
final class Thrashing {
  /** Live objects stay in eden only if the old generation has no room for them. */
  private static final double FULL_EDEN = 0.9;

  private static final double COLLECTORS_SHARE = 0.9;
  private static final long LEAST_MS = 2000;

  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private final @Nullable MemoryPoolMXBean eden =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals("Eden Space"))
          .findAny()
          .orElse(null);

  // When the period that is being measured began, and for how long it had collected by then.
  private long sinceMs = nowMs();
  private long collectedBeforeMs = collectedMs();

  /** Whether collections leave the heap full, and have taken nearly all of the last seconds. */
  boolean isUnderWay() {
    boolean full = isFull();
    long now = nowMs();
    if (full && now - sinceMs < LEAST_MS) {
      return false;
    }
    long collected = collectedMs();
    double share = (double) (collected - collectedBeforeMs) / (double) (now - sinceMs);
    sinceMs = now;
    collectedBeforeMs = collected;
    return full && share > COLLECTORS_SHARE;
  }

  private boolean isFull() {
    MemoryUsage left = eden == null ? null : eden.getCollectionUsage();
    return left != null && (double) left.getUsed() > FULL_EDEN * (double) left.getMax();
  }

  private long collectedMs() {
    long total = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      total += collector.getCollectionTime();
    }
    return total;
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }
}
