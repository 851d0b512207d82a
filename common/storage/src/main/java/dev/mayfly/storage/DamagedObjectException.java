package dev.mayfly.storage;

/**
 * The store has the key and works, but can't give the bytes that were written. Waiting does not
 * mend that, so to a reader it is as if the object had changed.
 */
public final class DamagedObjectException extends ObjectChangedException {
  /** The status with which the bundled store says so, since a HEAD's answer has no code. */
  public static final int STATUS = 410;

  private static final long serialVersionUID = 1;

  public DamagedObjectException(String key, String evidence) {
    super(key, "is damaged in storage: " + evidence);
  }
}
