package dev.mayfly.worker.task;

import org.jspecify.annotations.Nullable;

/**
 * Heap that is set aside for reporting that the rest is full. A full heap's live objects overflow
 * into a survivor space, and swallow any reserve smaller than that. One so large is taken only once
 * a third of the heap is in use, so that small workers stay small.
 */
public final class HeapReserve {
  private static final long MAX_HEAP = Runtime.getRuntime().maxMemory();
  private static final int BYTES = Math.clamp(MAX_HEAP / 24, 0, Integer.MAX_VALUE / 2);

  @SuppressWarnings("UnusedVariable") // It only has to take up room.
  private static byte @Nullable [] reserve;

  private static volatile boolean settled;

  private HeapReserve() {}

  /** Takes the reserve if it is time to. Cheap enough to call after every step. */
  public static void check() {
    Runtime heap = Runtime.getRuntime();
    if (!settled && heap.totalMemory() - heap.freeMemory() > MAX_HEAP / 3) {
      take();
    }
  }

  private static synchronized void take() {
    if (!settled) {
      settled = true;
      reserve = new byte[BYTES];
    }
  }

  /** Makes room to report an {@link OutOfMemoryError}. The process exits after that. */
  public static synchronized void release() {
    settled = true;
    reserve = null;
  }
}
