package dev.mayfly.scheduler.core;

import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.MemorySizes;

/** A function that the operator has deployed, and the workers that it gives. */
public record FunctionSpec(String name, WorkerClass workerClass) {
  private static final String BEFORE_NAME = ":function:";

  /** Reads {@code NAME}, or {@code NAME=SIZE} as in {@code worker=8GB}. */
  public static FunctionSpec parse(String text) {
    String[] parts = text.split("=", 2);
    return new FunctionSpec(
        parts[0],
        parts.length == 1
            ? WorkerClass.USUAL
            : new WorkerClass(WorkerClass.USUAL.level(), MemorySizes.parse(parts[1])));
  }

  /** The same function's workers of one level. */
  public FunctionSpec at(int level) {
    return new FunctionSpec(
        unqualified(name) + ":" + Release.aliasOf(level),
        new WorkerClass(level, workerClass.memoryMb()));
  }

  /** A name or an ARN with this release's alias, unless it has a version or an alias already. */
  public static String qualified(String function) {
    return unqualified(function).equals(function)
        ? function + ":" + Release.aliasOf(Release.CURRENT.level())
        : function;
  }

  private static String unqualified(String function) {
    int prefix = function.indexOf(BEFORE_NAME);
    int colon = function.indexOf(':', prefix < 0 ? 0 : prefix + BEFORE_NAME.length());
    return colon < 0 ? function : function.substring(0, colon);
  }
}
