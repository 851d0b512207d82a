package dev.mayfly.scheduler.api;

/**
 * The body of every error.
 *
 * @param retryAfterSeconds when to repeat the request, or zero if the refusal is final
 */
public record Refusal(Reason reason, String message, int retryAfterSeconds) {

  /** A final refusal. */
  public Refusal(Reason reason, String message) {
    this(reason, message, 0);
  }

  /** The kind of refusal, with its HTTP status. */
  public enum Reason {
    INVALID(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    CONFLICT(409),
    /** The job read a version of its own output that is no longer the newest. Plan it again. */
    OUTDATED(409),
    /** The log or the bucket has lost history, and an operator must act. */
    STALE(409),
    EXPIRED(410),
    TOO_LARGE(413),
    OVERLOADED(429),
    /** No leader answered. The outcome of a write is unknown, so repeat it. */
    UNAVAILABLE(503);

    private final int httpStatus;

    Reason(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int httpStatus() {
      return httpStatus;
    }
  }
}
