package dev.mayfly.testkit;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.LeaseRef;

/**
 * A task failed. The message is the one that a cluster would report; the cause is what it threw.
 */
public final class TaskFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Failure.Cause kind;

  TaskFailedException(LeaseRef task, Failure failure, Throwable thrown) {
    super(
        "stage %d, task %d, position %d: %s"
            .formatted(
                task.getStage(), task.getTask(), failure.getPosition(), failure.getMessage()),
        thrown);
    kind = failure.getCause();
  }

  /** Whose fault a scheduler would take it to be. */
  public Failure.Cause kind() {
    return kind;
  }
}
