package dev.mayfly.scheduler.api;

import org.jspecify.annotations.Nullable;

/**
 * What one of the caller's submit keys stands for, as a client asks before it plans.
 *
 * @param stamp what to send as a reservation's {@code plannedAfter}
 * @param job the key's last job, or null if the history has none
 * @param requestHash that job's
 * @param resumable the id of a job that has failed under the key, if its work is kept
 */
public record KeyStatus(
    String stamp,
    @Nullable JobStatus job,
    @Nullable String requestHash,
    @Nullable String resumable) {
  public static final KeyStatus UNUSED = new KeyStatus("", null, null, null);
}
