package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.RejectJob;
import dev.mayfly.proto.Rejection;

/** Why a transaction does not apply to some state of the catalog. */
public final class Obstacle extends Exception {
  private static final long serialVersionUID = 1;

  /** What can be done about it. */
  public enum Kind {
    /** A head is not the one that the commit stage was given, so that stage must run again. */
    MOVED,
    /** The statement must be planned again. */
    CONFLICT,
    /** No further try would help. */
    INVALID
  }

  private final Kind kind;

  public Obstacle(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }

  /** How a job that fails on it is rejected. */
  public RejectJob rejection() {
    return kind == Kind.INVALID
        ? RejectJob.newBuilder().setMessage(String.valueOf(getMessage())).build()
        : RejectJob.newBuilder()
            .setWhy(Rejection.CONFLICT)
            .setMessage("it met a conflict, and changed nothing: " + getMessage())
            .build();
  }
}
