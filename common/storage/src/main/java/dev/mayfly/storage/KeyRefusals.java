package dev.mayfly.storage;

import java.util.List;

/** Tells a key that a store will never take from a request that merely failed. */
public final class KeyRefusals {
  private static final List<String> CODES =
      List.of(
          "KeyTooLongError",
          "InvalidURI",
          "InvalidArgument",
          "XMinioInvalidObjectName",
          "XMinioInvalidResourceName");

  private KeyRefusals() {}

  /** Whether the store refused a write for its key alone. */
  public static boolean isOne(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof S3Exception answer
        ? CODES.stream().anyMatch(answer::is)
        : cause != null && isOne(cause);
  }
}
