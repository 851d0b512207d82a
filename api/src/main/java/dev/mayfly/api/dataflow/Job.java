package dev.mayfly.api.dataflow;

import dev.mayfly.api.plan.Output;
import java.util.List;

/** What {@code mayfly submit} runs. It needs a public constructor without arguments. */
public interface Job {
  /** Runs on the client, and ends with a dataflow's {@code write}. */
  Output define(List<String> arguments) throws Exception;
}
