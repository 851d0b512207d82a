package dev.mayfly.storage;

import java.io.IOException;

/** The store knows the caller, and will not let it read this object. */
public final class ReadDeniedException extends IOException {
  private static final long serialVersionUID = 1;

  public ReadDeniedException(String message) {
    super(message);
  }
}
