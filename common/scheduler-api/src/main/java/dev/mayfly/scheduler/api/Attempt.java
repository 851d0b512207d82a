package dev.mayfly.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lease on one task, for a job's timeline.
 *
 * @param endedAt zero while it is live
 * @param ending how it ended, as {@code Ending} in log.proto
 * @param checkpoints when its checkpoints were committed
 * @param fencedAt when its holder was first refused after it had ended, or zero
 */
public record Attempt(
    int stage,
    int task,
    long token,
    String worker,
    String host,
    long startPosition,
    long startedAt,
    long endedAt,
    @Nullable String ending,
    @Nullable String detail,
    List<Long> checkpoints,
    long fencedAt) {}
