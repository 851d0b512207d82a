package dev.mayfly.scheduler.core.leader.executors;

/** An attempt whose end is not yet in the log's queue, and its worker. */
public record Running(ExecutorProxy proxy, LiveAttempt attempt) {}
