package dev.mayfly.operators.pipeline;

import java.io.Serializable;

/** The first link of a pipeline, which gives the task's positions their meaning. */
public interface Source extends Operator {
  /** All input before this position has been delivered, or is claimed by the saved state. */
  long position();

  /** What the planner ships for a source. */
  interface Spec extends Serializable {
    Source open(Setup setup) throws Exception;
  }
}
