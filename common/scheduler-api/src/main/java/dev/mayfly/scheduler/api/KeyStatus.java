package dev.mayfly.scheduler.api;

import org.jspecify.annotations.Nullable;

/**
 * What one of the caller's submit keys stands for, as a client asks before it plans.
 *
 * @param stamp what to send as a reservation's {@code plannedAfter}
 * @param job the key's last job, or null if the history has none
 * @param requestHash that job's
 * @param standing whether that job has succeeded, and its result was neither removed nor lost
 * @param appended whether it is a step of an append, which no change of its input runs again
 * @param listing the {@link InputListing#hash} of the key's last result, which outlasts the history
 * @param copied whether the bucket has been copied since that was computed
 */
public record KeyStatus(
    String stamp,
    @Nullable JobStatus job,
    @Nullable String requestHash,
    boolean standing,
    boolean appended,
    @Nullable String listing,
    boolean copied) {
  public static final KeyStatus UNUSED = new KeyStatus("", null, null, false, false, null, false);
}
