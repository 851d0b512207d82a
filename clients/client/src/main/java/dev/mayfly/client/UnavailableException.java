package dev.mayfly.client;

import java.io.IOException;

/** No leader answered in time. A write may or may not have happened, and is safe to repeat. */
public final class UnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  public UnavailableException(String message) {
    super(message);
  }
}
