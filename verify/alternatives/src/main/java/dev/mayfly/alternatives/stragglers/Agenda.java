package dev.mayfly.alternatives.stragglers;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Simulated time, in milliseconds. */
final class Agenda {
  private record Entry(long atMs, long order, Runnable action) {}

  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>(Comparator.comparingLong(Entry::atMs).thenComparingLong(Entry::order));
  private long nowMs;
  private long added;

  long nowMs() {
    return nowMs;
  }

  void after(long delayMs, Runnable action) {
    entries.add(new Entry(nowMs + Math.max(0, delayMs), added++, action));
  }

  void runNext() {
    Entry next = entries.remove();
    nowMs = next.atMs();
    next.action().run();
  }
}
