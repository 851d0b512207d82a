package dev.mayfly.alternatives.payloads;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A link of fixed speed that serves its users in turn. Thread-safe. */
final class Pipe {
  /** A sleeper wakes late, and may make up for this much of that. */
  private static final long SLACK_NANOS = 2_000_000;

  private final double nanosPerByte;
  private final AtomicLong freeAt = new AtomicLong(System.nanoTime());

  Pipe(double mbit) {
    nanosPerByte = 8000 / mbit;
  }

  /** Returns when the bytes have passed. */
  void pass(long bytes) throws InterruptedException {
    long now = System.nanoTime();
    long done =
        freeAt.updateAndGet(
            free -> Math.max(free, now - SLACK_NANOS) + (long) ((double) bytes * nanosPerByte));
    TimeUnit.NANOSECONDS.sleep(done - now);
  }
}
