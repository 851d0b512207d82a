package dev.mayfly.scheduler.core.leader;

/** An attempt whose end is not yet in the log's queue, and its worker. */
record Running(ExecutorProxy proxy, LiveAttempt attempt) {}
