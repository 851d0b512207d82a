package dev.mayfly.scheduler.core;

import dev.mayfly.scheduler.api.MemorySizes;

/** A function that the operator has deployed, and the workers that it gives. */
public record FunctionSpec(String name, WorkerClass workerClass) {
  /** Reads {@code NAME}, or {@code NAME=SIZE} as in {@code worker=8GB}. */
  public static FunctionSpec parse(String text) {
    String[] parts = text.split("=", 2);
    return new FunctionSpec(
        parts[0],
        parts.length == 1
            ? WorkerClass.USUAL
            : new WorkerClass(WorkerClass.USUAL.level(), MemorySizes.parse(parts[1])));
  }
}
