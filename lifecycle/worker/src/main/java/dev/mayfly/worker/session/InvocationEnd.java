package dev.mayfly.worker.session;

import dev.mayfly.worker.lease.Action.Reason;

/**
 * How an invocation ended.
 *
 * @param tasks how many attempts it started
 * @param reusable false if the process must exit: it ran a job's own code and was not asked to stay
 *     warm, its heap ran out, or a task is still running
 */
public record InvocationEnd(
    String worker, Reason reason, String detail, long tasks, boolean reusable) {
  /** Whether the worker was kept from a scheduler, which an operator has to put right. */
  public boolean isError() {
    return reason == Reason.UNREACHABLE || reason == Reason.REFUSED;
  }
}
