package dev.mayfly.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Blocking work on many items, a bounded number at a time. */
public final class Parallel {
  /** Enough transfers to fill a link, and few enough to bound their buffers. */
  public static final int TRANSFERS = 16;

  private Parallel() {}

  /** Work on one item. */
  public interface Work<T, R> {
    R apply(T item) throws IOException, InterruptedException;
  }

  /**
   * Returns the results in the items' order. The first failure interrupts the rest, and is thrown
   * once they have stopped.
   */
  public static <T, R> List<R> map(List<T> items, int width, Work<T, R> work) throws IOException {
    try (ExecutorService pool = Executors.newFixedThreadPool(width, Threads.factory())) {
      try {
        CompletionService<R> finished = new ExecutorCompletionService<>(pool);
        List<Future<R>> results = new ArrayList<>();
        for (T item : items) {
          results.add(finished.submit(() -> work.apply(item)));
        }
        for (int left = items.size(); left > 0; left--) {
          finished.take().get();
        }
        return results.stream().map(Future::resultNow).toList();
      } catch (ExecutionException e) {
        throw rethrown(e);
      } catch (InterruptedException e) {
        throw interrupted();
      } finally {
        pool.shutdownNow();
      }
    }
  }

  /** Blocking work. */
  public interface Call<T> {
    T run() throws IOException;
  }

  /** Does work that must not be left half done. An interrupt is kept until it has ended. */
  public static <T> T uninterrupted(Call<T> call) throws IOException {
    FutureTask<T> task = new FutureTask<>(call::run);
    Threads.start(task);
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return task.get();
        } catch (InterruptedException e) {
          interrupted = true;
        } catch (ExecutionException e) {
          throw rethrown(e);
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Returns a task's failure to throw, or throws it if it is unchecked. */
  public static IOException rethrown(ExecutionException failure) {
    return switch (failure.getCause()) {
      case IOException cause -> cause;
      case RuntimeException cause -> throw cause;
      case Error cause -> throw cause;
      case null, default -> new IOException(failure);
    };
  }

  /** Keeps the thread's interrupt, and returns the exception that reports it. */
  public static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted");
  }
}
