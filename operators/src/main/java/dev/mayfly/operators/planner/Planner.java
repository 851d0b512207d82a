package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import java.io.IOException;

/** Turns a logical plan into stages of resumable tasks. */
public final class Planner {
  private Planner() {}

  /** Pins the inputs, rewrites the plan and sizes its tasks. */
  @SuppressWarnings("DoNotCallSuggester")
  public static TaskGraph plan(Output output, Catalog catalog) throws IOException {
    throw new UnsupportedOperationException("The planner has no operators yet");
  }
}
