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

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the allocation.
  private static volatile byte @Nullable [] probe;

  private static volatile boolean settled;

  /** It is made with the reserve, while there is still room to load its classes. */
  private static volatile @Nullable Thrashing thrashing;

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
      thrashing = new Thrashing();
    }
  }

  /**
   * The same as {@link #check}, and throws if the heap is all but full. Only the timer calls it.
   */
  public static void watch() {
    check();
    Thrashing watch = thrashing;
    if (watch != null && watch.isUnderWay()) {
      requireRoom();
    }
  }

  /** Lets the JVM decide, which drops soft references first and looks in both generations. */
  private static void requireRoom() {
    try {
      probe = new byte[BYTES / 2];
      probe = null;
    } catch (OutOfMemoryError full) {
      release();
      throw new OutOfMemoryError(
          "the heap is so full that collecting it takes nearly all the time");
    }
  }

  /** Makes room to report an {@link OutOfMemoryError}. The process exits after that. */
  public static synchronized void release() {
    settled = true;
    reserve = null;
    thrashing = null;
  }
}
