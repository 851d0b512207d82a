package dev.mayfly.client;

import dev.mayfly.scheduler.api.Refusal;
import java.io.IOException;

/** The scheduler answered no. The request had no effect. */
public final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient Refusal refusal;

  public RefusedException(Refusal refusal) {
    super(refusal.message());
    this.refusal = refusal;
  }

  /** The scheduler's answer. */
  public Refusal refusal() {
    return refusal;
  }
}
