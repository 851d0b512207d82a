package dev.mayfly.storage.minio;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.s3.S3Exception;
import java.util.List;
import java.util.stream.Stream;

/** Tells a key that a store will never take from a request that merely failed. */
public final class KeyRefusals {
  private static final List<String> CODES =
      List.of(
          "KeyTooLongError",
          "InvalidURI",
          "InvalidArgument",
          "XMinioInvalidObjectName",
          "XMinioInvalidResourceName");

  /** Why a key that {@link #wouldVanish} is refused. */
  public static final String VANISHES =
      "has a name that ends in __XLDIR__, which MinIO stores and then never lists";

  /** The most bytes of a name between slashes that MinIO's disks can hold. */
  public static final int NAME_BYTES = 255;

  private KeyRefusals() {}

  public static boolean hasLongName(String key) {
    return Stream.of(key.split("/", -1)).anyMatch(name -> name.getBytes(UTF_8).length > NAME_BYTES);
  }

  /**
   * Whether the store has shown that it can never hold a key, whatever its settings. MinIO answers
   * a long name with its own code for an outage, which no other store uses.
   */
  public static boolean isForGood(String key, Throwable failure) {
    Throwable cause = failure.getCause();
    if (!(failure instanceof S3Exception answer)) {
      return cause != null && isForGood(key, cause);
    }
    return (isOne(answer) && !answer.is("InvalidArgument"))
        || (answer.is("SlowDownWrite") && hasLongName(key));
  }

  /** Whether MinIO would take a name in a key for its own spelling of a folder. */
  public static boolean wouldVanish(String key) {
    return (key + "/").contains("__XLDIR__/");
  }

  /** Whether the store refused a write for its key alone. */
  public static boolean isOne(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof S3Exception answer
        ? CODES.stream().anyMatch(answer::is)
        : cause != null && isOne(cause);
  }
}
