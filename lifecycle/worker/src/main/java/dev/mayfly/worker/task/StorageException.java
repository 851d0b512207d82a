package dev.mayfly.worker.task;

import java.io.IOException;

/** Storage kept failing. Tells its faults from an {@link IOException} of the job's own. */
final class StorageException extends IOException {
  private static final long serialVersionUID = 1;

  /** Whether storage refused a user's file, which waiting will not change. */
  final boolean deniesInput;

  StorageException(String operation, String key, IOException cause) {
    this(operation, key, cause, false);
  }

  StorageException(String operation, String key, IOException cause, boolean deniesInput) {
    super("could not " + operation + " " + key + ": " + cause.getMessage(), cause);
    this.deniesInput = deniesInput;
  }
}
