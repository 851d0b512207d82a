package dev.mayfly.storage;

import java.io.IOException;

/** The object is not the version that the reader asked for. */
public final class ObjectChangedException extends IOException {
  private static final long serialVersionUID = 1;

  public ObjectChangedException(String key) {
    super(key + " has changed");
  }
}
