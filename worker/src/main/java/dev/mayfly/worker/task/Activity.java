package dev.mayfly.worker.task;

import dev.mayfly.proto.Usage;
import java.io.InterruptedIOException;
import java.util.concurrent.atomic.AtomicLong;

/** Counts what an attempt does, and refuses more once it has ended. Thread-safe. */
final class Activity {
  private final AtomicLong progress = new AtomicLong();
  private final AtomicLong steps = new AtomicLong();
  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong writes = new AtomicLong();
  private volatile boolean ended;

  void stepped() {
    steps.incrementAndGet();
    progress.incrementAndGet();
  }

  void moved(long bytes) {
    progress.addAndGet(bytes);
  }

  void read() {
    reads.incrementAndGet();
  }

  void wrote() {
    writes.incrementAndGet();
  }

  long progress() {
    return progress.get();
  }

  /** Returns what was used since the last call. */
  Usage takeUsage() {
    return Usage.newBuilder()
        .setSteps(steps.getAndSet(0))
        .setStorageReads(reads.getAndSet(0))
        .setStorageWrites(writes.getAndSet(0))
        .build();
  }

  void end() {
    ended = true;
  }

  void checkLive() throws InterruptedIOException {
    if (ended) {
      throw new InterruptedIOException("the attempt has ended");
    }
  }
}
