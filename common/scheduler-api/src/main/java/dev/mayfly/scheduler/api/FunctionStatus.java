package dev.mayfly.scheduler.api;

import org.jspecify.annotations.Nullable;

/**
 * One copy of the worker function.
 *
 * @param broken its calls are refused, or its workers do not dial in. The leader passes it over
 *     while another works, and tries it now and then
 * @param problem what came of its last invocation, if that gave no worker. A throttle is one too
 */
public record FunctionStatus(String name, int memoryMb, boolean broken, @Nullable String problem) {
  /** For an operator, of one that is broken. */
  public String describe() {
    return "the function " + name + " gives no workers: " + problem;
  }
}
