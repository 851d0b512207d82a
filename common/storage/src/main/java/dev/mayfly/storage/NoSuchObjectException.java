package dev.mayfly.storage;

import java.io.IOException;

/** The store is sure that it has no such key. */
public final class NoSuchObjectException extends IOException {
  private static final long serialVersionUID = 1;

  public NoSuchObjectException(String key) {
    super(key + " does not exist");
  }
}
