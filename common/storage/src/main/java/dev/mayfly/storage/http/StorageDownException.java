package dev.mayfly.storage.http;

import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;

/** Storage did not serve a request in time. That says nothing about the request itself. */
public final class StorageDownException extends IOException {
  private static final long serialVersionUID = 1;

  public StorageDownException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Whether a failure is one of these, or comes of one. */
  public static boolean isBehind(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(StorageDownException.class::isInstance);
  }
}
