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

/**
 * A thread that runs posted steps, a batch at a time. What a fleet sends waits in a queue of its
 * own, which other steps may pass. So a commit waits behind the fleet once, and not again for the
 * log's answer, and a client does not wait behind it at all.
 */
final class Loop implements AutoCloseable {
  /** Each source bounds what it posts, so this is reached only past the design's load. */
  private static final int CAPACITY = 1 << 18;

  /** Small enough that the first step's reply is not held back for long by the last. */
  private static final int BATCH = 512;

  private record Posted(Runnable step, boolean urgent, long atNanos) {}

  private final BlockingQueue<Posted> queue = new LinkedBlockingQueue<>(CAPACITY);
  private final BlockingQueue<Posted> fleet = new LinkedBlockingQueue<>(CAPACITY);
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
    metrics.watchLoopQueue(() -> queue.size() + fleet.size());
  }

  void start() {
    thread.start();
  }

  /**
   * Queues a step, and waits if the queue is full. Once the loop has stopped, steps are dropped.
   */
  void post(Runnable step) {
    post(queue, step, true);
  }

  /** As {@link #post(Runnable)}, but the step runs after all earlier ones, and may be passed. */
  void postBehindFleet(Runnable step) {
    post(fleet, step, true);
  }

  /**
   * As {@link #postBehindFleet}, and in the same order, but the step waits until another wakes the
   * loop or a batch is full. To wake for each would cost several times as much as such a step.
   */
  void postForLater(Runnable step) {
    post(fleet, step, false);
  }

  private void post(BlockingQueue<Posted> to, Runnable step, boolean urgent) {
    if (Thread.currentThread().equals(thread)) {
      // A future that was already complete calls back here, and the loop must not wait for itself.
      ownSteps.add(step);
      return;
    }
    Posted posted = new Posted(step, urgent, System.nanoTime());
    boolean interrupted = false;
    boolean queued = to.offer(posted);
    while (!queued && !stopped) {
      try {
        queued = to.offer(posted, 1, TimeUnit.SECONDS);
      } catch (InterruptedException e) {
        // Giving up could skip a committed entry.
        interrupted = true;
      }
    }
    if (urgent || to.size() >= BATCH) {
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
    List<Posted> behind = new ArrayList<>(BATCH);
    try {
      while (!stopped) {
        wakes.acquire();
        wakes.drainPermits();
        // These are taken first, so that none passes a step that was posted before it.
        if (fleet.drainTo(behind, BATCH) == BATCH) {
          wakes.release();
        }
        queue.drainTo(batch);
        batch.addAll(behind);
        behind.clear();
        batch.stream()
            .filter(Posted::urgent)
            .mapToLong(posted -> System.nanoTime() - posted.atNanos())
            .max()
            .ifPresent(metrics::loopWaited);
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
