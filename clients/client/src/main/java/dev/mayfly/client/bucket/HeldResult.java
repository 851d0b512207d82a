package dev.mayfly.client.bucket;

import dev.mayfly.client.Parallel;
import java.io.IOException;
import java.io.InterruptedIOException;

/** The result or the failure of a reading, kept until it is known whether the reading counts. */
public record HeldResult<T>(Parallel.Call<T> outcome, boolean failed) {
  public static <T> HeldResult<T> of(Parallel.Call<T> read) throws InterruptedIOException {
    try {
      T result = read.run();
      return new HeldResult<>(() -> result, false);
    } catch (IOException | RuntimeException failure) {
      if (Thread.currentThread().isInterrupted()) {
        throw Parallel.interrupted();
      }
      return new HeldResult<>(
          () -> {
            throw failure;
          },
          true);
    }
  }

  public T get() throws IOException {
    return outcome.run();
  }
}
