package dev.mayfly.worker.task;

import java.io.IOException;

/** Storage kept failing. Tells its faults from an {@link IOException} of the job's own. */
final class StorageException extends IOException {
  private static final long serialVersionUID = 1;

  StorageException(String operation, String key, IOException cause) {
    super("could not " + operation + " " + key + ": " + cause.getMessage(), cause);
  }
}
