package dev.mayfly.scheduler.server.loop;

import dev.mayfly.scheduler.api.Refusal;

/** Carries a refusal to the place where it becomes a response. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Refusal refusal;

  public RefusedException(Refusal refusal) {
    super(refusal.message(), null, false, false);
    this.refusal = refusal;
  }

  /** A final refusal. */
  public RefusedException(Refusal.Reason reason, String message) {
    this(new Refusal(reason, message));
  }

  /** The outcome is unknown, and the client should repeat its request. */
  public static RefusedException unavailable(String message) {
    return new RefusedException(new Refusal(Refusal.Reason.UNAVAILABLE, message, 1));
  }

  public Refusal refusal() {
    return refusal;
  }
}
