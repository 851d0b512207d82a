package dev.mayfly.protocol;

import dev.mayfly.proto.Blob;

/**
 * A job's own code can change anything in its process: defaults, static fields, threads, native
 * libraries. So a worker that is granted such a job is dedicated to it, and its process ends with
 * the invocation.
 */
public final class OwnCode {
  private OwnCode() {}

  /** Whether a job with this JAR brings code of its own. A SQL job has none. */
  public static boolean isIn(Blob jar) {
    return jar.hasStored() || !jar.getInline().isEmpty();
  }
}
