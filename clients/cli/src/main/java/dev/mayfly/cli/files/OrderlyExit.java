package dev.mayfly.cli.files;

import dev.mayfly.client.Parallel;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Turns Ctrl-C or SIGTERM into an interrupt, and holds the exit while the work tidies up. */
final class OrderlyExit {
  private static final int LONGEST_WAIT_SECONDS = 60;

  private OrderlyExit() {}

  static <T> T around(Parallel.Call<T> work) throws IOException {
    Thread worker = Thread.currentThread();
    Semaphore ended = new Semaphore(0);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(worker, ended)));
    try {
      return work.run();
    } finally {
      ended.release();
    }
  }

  private static void stop(Thread worker, Semaphore ended) {
    if (!ended.tryAcquire()) {
      worker.interrupt();
      try {
        boolean _ = ended.tryAcquire(LONGEST_WAIT_SECONDS, TimeUnit.SECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
