package dev.mayfly.worker.runner;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs one {@link AttemptRunner} at a time. */
public final class TaskThread implements AutoCloseable {
  /** Job code may recurse. Pages that are never touched cost nothing. */
  private static final long STACK_BYTES = 8 << 20;

  private final Thread thread;
  private @Nullable AttemptRunner current;
  private boolean closed;

  public TaskThread() {
    thread = Thread.ofPlatform().name("task").daemon().stackSize(STACK_BYTES).unstarted(this::loop);
    thread.start();
  }

  /** Starts a run. The last one must have reported that it stopped. */
  public synchronized void start(AttemptRunner run) {
    current = run;
    notifyAll();
  }

  /** Makes a run stop as soon as its code allows. */
  public synchronized void stop(AttemptRunner run) {
    run.abandon();
    if (run.equals(current)) {
      thread.interrupt();
    }
  }

  /** Returns whether the thread became free in time. */
  public synchronized boolean awaitIdle(Duration limit) throws InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (current != null && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    return current == null;
  }

  private void loop() {
    ClassLoader own = thread.getContextClassLoader();
    for (AttemptRunner run = next(); run != null; run = next()) {
      run.execute();
      thread.setContextClassLoader(own);
      synchronized (this) {
        current = null;
        // An interrupt that was meant for this run must not reach the next.
        boolean _ = Thread.interrupted();
        notifyAll();
      }
      run.reportStopped();
    }
  }

  private synchronized @Nullable AttemptRunner next() {
    while (current == null && !closed) {
      try {
        wait();
      } catch (InterruptedException e) {
        // A run that was stopped before it began finds that out by itself.
      }
    }
    return current;
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
