package dev.mayfly.api.task;

import java.io.IOException;

/** An object that a task wrote is missing or corrupt. The scheduler has it computed again. */
public final class LostObjectException extends IOException {
  private static final long serialVersionUID = 1;

  private final String key;

  public LostObjectException(String key, String problem) {
    super(key + " " + problem);
    this.key = key;
  }

  /** The key of the lost object. */
  public String key() {
    return key;
  }
}
