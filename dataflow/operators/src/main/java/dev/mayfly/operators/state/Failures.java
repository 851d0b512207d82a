package dev.mayfly.operators.state;

import java.io.IOException;
import java.util.concurrent.ExecutionException;

/**
 * Passes on what went wrong in a fetching thread as it was, since its type says whose fault it is.
 */
public final class Failures {
  private Failures() {}

  /** Throws the cause if it is unchecked, and otherwise returns what to throw. */
  public static IOException ofThread(ExecutionException failure) {
    return switch (failure.getCause()) {
      case IOException cause -> cause;
      case RuntimeException cause -> throw cause;
      case Error cause -> throw cause;
      case null, default -> new IOException(failure);
    };
  }
}
