package dev.mayfly.platform.dispatch;

/** Why a call gets 429. */
public enum ThrottleCause {
  CONCURRENCY("ConcurrentInvocationLimitExceeded", "the concurrency limit is reached"),
  NO_HOST("ConcurrentInvocationLimitExceeded", "no host has a free slot"),
  START_RATE("FunctionInvocationRateLimitExceeded", "sandboxes are starting too fast"),
  QUEUE_FULL("CallerRateLimitExceeded", "the event queue is full");

  private final String reason;
  private final String explanation;

  ThrottleCause(String reason, String explanation) {
    this.reason = reason;
    this.explanation = explanation;
  }

  /** The nearest of Lambda's values for the error's {@code Reason} field. */
  public String reason() {
    return reason;
  }

  public String explanation() {
    return explanation;
  }
}
