package dev.mayfly.replication;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log's own threads. None of them keeps the process alive. */
final class LogThreads {
  private static final Logger LOG = LoggerFactory.getLogger(LogThreads.class);

  private LogThreads() {}

  static ExecutorService single(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }

  /** A thread that takes a step after each pause, or sooner when woken. */
  static final class Loop implements AutoCloseable {
    private final Semaphore wakes = new Semaphore(0);
    private volatile boolean closed;

    void start(String name, Duration pause, Runnable step) {
      Thread.ofPlatform().name(name).daemon().start(() -> repeat(pause, step));
    }

    private void repeat(Duration pause, Runnable step) {
      try {
        while (!closed) {
          try {
            step.run();
          } catch (RuntimeException e) {
            if (!closed) {
              LOG.warn("A step of {} failed", Thread.currentThread().getName(), e);
            }
          }
          if (wakes.tryAcquire(pause.toNanos(), TimeUnit.NANOSECONDS)) {
            wakes.drainPermits();
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    void wake() {
      wakes.release();
    }

    @Override
    public void close() {
      closed = true;
      wake();
    }
  }
}
