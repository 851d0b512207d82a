package dev.mayfly.platform.admin;

import org.jspecify.annotations.Nullable;

/**
 * One run of an invocation in one sandbox. A time, or the pid, is 0 until it is known.
 *
 * @param requestId shared with the request's duplicates and retries
 * @param bandwidthMbit the sandbox's storage bandwidth, or 0 for no cap
 * @param startedAt when the process was spawned or thawed, and billing began
 * @param deliveredAt when the worker took the invocation from the Runtime API
 * @param attempt the current or last attempt
 */
public record InvocationView(
    String id,
    String requestId,
    Origin origin,
    String host,
    String sandbox,
    long pid,
    boolean cold,
    double bandwidthMbit,
    long invokedAt,
    long startedAt,
    long deliveredAt,
    long endedAt,
    @Nullable Ending ending,
    int attempts,
    @Nullable AnnouncedAttempt firstAttempt,
    @Nullable AnnouncedAttempt attempt) {

  /** Why the run exists. */
  public enum Origin {
    CALL,
    RETRY,
    DUPLICATE,
    /** It was already running when its host joined. */
    ADOPTED
  }

  /** Whether the worker is in the middle of a task now. */
  public boolean working() {
    return ending == null && attempt != null && attempt.working();
  }
}
