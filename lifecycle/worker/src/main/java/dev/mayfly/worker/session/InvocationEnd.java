package dev.mayfly.worker.session;

import dev.mayfly.worker.lease.Action.Reason;

/**
 * How an invocation ended.
 *
 * @param tasks how many attempts it started
 */
public record InvocationEnd(
    String worker, Reason reason, String detail, long tasks, Sequel sequel) {
  /** What becomes of the JVM. */
  public enum Sequel {
    /** It takes another invocation. */
    STAYS,
    /**
     * It ran a job's own code and was not asked to stay, its heap ran out, or a task still runs.
     */
    EXITS,
    /** It must end too, but its sandbox is wanted at once. */
    RESTARTS
  }

  /** Whether the worker was kept from a scheduler, which an operator has to put right. */
  public boolean isError() {
    return reason == Reason.UNREACHABLE || reason == Reason.REFUSED;
  }
}
