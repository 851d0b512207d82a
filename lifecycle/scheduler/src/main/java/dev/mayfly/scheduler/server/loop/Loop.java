package dev.mayfly.scheduler.server.loop;

import dev.mayfly.scheduler.server.metrics.Metrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A thread that runs posted steps in order, a batch at a time. */
final class Loop implements AutoCloseable {
  /** Each source bounds what it posts, so this is reached only past the design's load. */
  private static final int CAPACITY = 1 << 18;

  /** Small enough that the first step's reply is not held back for long by the last. */
  private static final int BATCH = 512;

  private record Posted(Runnable step, boolean urgent, long atNanos) {}

  private final BlockingQueue<Posted> queue = new LinkedBlockingQueue<>(CAPACITY);
  private final Semaphore wakes = new Semaphore(0);
  private final Queue<Runnable> ownSteps = new ArrayDeque<>();
  private final Metrics metrics;
  private final Runnable afterBatch;
  private final Consumer<Throwable> fatal;
  private final Thread thread = Thread.ofPlatform().name("loop").daemon().unstarted(this::run);
  private volatile boolean stopped;

  /**
   * @param fatal is given whatever a step throws; the loop then stops, since its state is in doubt
   */
  Loop(Metrics metrics, Runnable afterBatch, Consumer<Throwable> fatal) {
    this.metrics = metrics;
    this.afterBatch = afterBatch;
    this.fatal = fatal;
    metrics.watchLoopQueue(queue::size);
  }

  void start() {
    thread.start();
  }

  /**
   * Queues a step, and waits if the queue is full. Once the loop has stopped, steps are dropped.
   */
  void post(Runnable step) {
    post(step, true);
  }

  /**
   * As {@link #post(Runnable)}, and in the same order, but the step waits until another wakes the
   * loop or a batch is full. To wake for each would cost several times as much as such a step.
   */
  void postForLater(Runnable step) {
    post(step, false);
  }

  private void post(Runnable step, boolean urgent) {
    if (Thread.currentThread().equals(thread)) {
      // A future that was already complete calls back here, and the loop must not wait for itself.
      ownSteps.add(step);
      return;
    }
    Posted posted = new Posted(step, urgent, System.nanoTime());
    boolean interrupted = false;
    boolean queued = queue.offer(posted);
    while (!queued && !stopped) {
      try {
        queued = queue.offer(posted, 1, TimeUnit.SECONDS);
      } catch (InterruptedException e) {
        // Giving up could skip a committed entry.
        interrupted = true;
      }
    }
    if (urgent || queue.size() >= BATCH) {
      wakes.release();
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  boolean isWaiting() {
    return thread.getState() != Thread.State.RUNNABLE;
  }

  boolean isStopped() {
    return stopped;
  }

  private void run() {
    List<Posted> batch = new ArrayList<>(BATCH);
    try {
      while (!stopped) {
        wakes.acquire();
        wakes.drainPermits();
        if (queue.drainTo(batch, BATCH) == BATCH) {
          wakes.release();
        }
        batch.stream()
            .filter(Posted::urgent)
            .findFirst()
            .ifPresent(first -> metrics.loopWaited(System.nanoTime() - first.atNanos()));
        batch.forEach(posted -> posted.step().run());
        batch.clear();
        do {
          while (!ownSteps.isEmpty()) {
            ownSteps.remove().run();
          }
          afterBatch.run();
        } while (!ownSteps.isEmpty());
      }
    } catch (Throwable failure) {
      if (!stopped) {
        stopped = true;
        fatal.accept(failure);
      }
    }
  }

  @Override
  public void close() {
    stopped = true;
    thread.interrupt();
  }
}
