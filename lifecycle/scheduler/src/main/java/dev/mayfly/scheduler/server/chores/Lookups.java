package dev.mayfly.scheduler.server.chores;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Gatherers;

/** Asks storage about many things at once. */
final class Lookups {
  /** A job that has just ended waits for these, and its usual hundred files take one trip. */
  private static final int PARALLEL_CALLS = 128;

  interface Lookup<T, R> {
    List<R> find(T subject) throws IOException;
  }

  private Lookups() {}

  /** All that was found, in the order of the subjects. */
  static <T, R> List<R> inParallel(Collection<T> subjects, Lookup<T, R> lookup) throws IOException {
    try {
      return subjects.stream()
          .gather(Gatherers.mapConcurrent(PARALLEL_CALLS, subject -> ask(lookup, subject)))
          .flatMap(List::stream)
          .toList();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Asks on another thread. */
  static <R> Future<R> start(Callable<R> question) {
    FutureTask<R> answer = new FutureTask<>(question);
    Thread.startVirtualThread(answer);
    return answer;
  }

  static <R> R await(Future<R> answer) throws IOException {
    try {
      return answer.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while asking storage");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }

  private static <T, R> List<R> ask(Lookup<T, R> lookup, T subject) {
    try {
      return lookup.find(subject);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
