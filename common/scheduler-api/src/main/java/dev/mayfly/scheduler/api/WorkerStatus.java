package dev.mayfly.scheduler.api;

import org.jspecify.annotations.Nullable;

/**
 * One live worker.
 *
 * @param phase {@code IDLE}, {@code FETCHING}, {@code RUNNING} or {@code SAVING}
 * @param job the job that it works for; the stage and task mean nothing without one
 */
public record WorkerStatus(
    String id,
    String host,
    boolean connected,
    String phase,
    long timeLeftMs,
    @Nullable String job,
    int stage,
    int task) {}
