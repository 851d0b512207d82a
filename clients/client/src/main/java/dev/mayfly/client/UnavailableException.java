package dev.mayfly.client;

import dev.mayfly.storage.http.StorageDownException;
import java.io.IOException;

/** No leader answered in time. A write may or may not have happened, and is safe to repeat. */
public final class UnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  public UnavailableException(String message) {
    super(message);
  }

  /** Whether a failure is due to a request that storage never served, and so may pass too. */
  public static boolean isStorageDown(Exception failure) {
    return StorageDownException.isBehind(failure);
  }
}
