package dev.mayfly.operators.pipeline;

import java.io.Serializable;

/** The first link of a pipeline, which gives the task's positions their meaning. */
public interface Source extends Operator {
  /** All input before this position has been delivered, or is claimed by the saved state. */
  long position();

  /** Ends the range earlier, beyond the position, and returns whether it could. */
  default boolean narrow(long end) {
    return false;
  }

  /** Starts a bounded first part of the reads, for a task that has yet to be granted. */
  default void startEarly() {}

  /** Whether it is time to ask for the next task's input, if the link is not to idle. */
  default boolean isNearlyFetched() {
    return false;
  }

  /** Whether none of the keys that it has delivered will come again. It may be wrong. */
  default boolean endedItsKeys() {
    return false;
  }

  /** What the planner ships for a source. */
  interface Spec extends Serializable {
    Source open(Setup setup) throws Exception;
  }
}
