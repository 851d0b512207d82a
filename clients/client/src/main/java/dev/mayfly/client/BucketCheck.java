package dev.mayfly.client;

import dev.mayfly.client.http.SchedulerApi;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Asks the scheduler to vouch for the bucket, for work that otherwise needs only storage. A
 * scheduler that is away does not make the bucket stale, so such work goes on, and says so.
 */
record BucketCheck(SchedulerApi api, Consumer<String> notices) {
  /** Throws if the cluster has lost history, and returns whether a scheduler answered. */
  boolean requireCurrent() throws IOException {
    try {
      api.requireCurrent();
      return true;
    } catch (UnavailableException e) {
      notices.accept("could not check that the bucket is current: " + e.getMessage());
      return false;
    }
  }

  void markBucket() throws IOException {
    try {
      api.markBucket();
    } catch (UnavailableException e) {
      notices.accept("could not tell the scheduler of this change: " + e.getMessage());
    }
  }
}
