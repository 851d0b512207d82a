package dev.mayfly.scheduler.api;

import dev.mayfly.scheduler.api.times.Account;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lease on one task, for a job's timeline.
 *
 * @param endedAt zero while it is live
 * @param ending how it ended, as {@code Ending} in log.proto
 * @param checkpoints when its checkpoints were committed
 * @param fencedAt when its holder was first refused after it had ended, or zero
 * @param origin the planned task that its task is, or was split from. It is null for a merge, and
 *     in what was stored below level 7
 * @param stalledOn "read" or "write", if by its last heartbeat storage had left one unanswered
 * @param account null unless it was asked for and its worker gave one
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
    long fencedAt,
    @Nullable Integer origin,
    @Nullable String stalledOn,
    @Nullable Account account) {

  /** The same with an account, or with null in half the space. */
  public Attempt with(@Nullable Account other) {
    return new Attempt(
        stage,
        task,
        token,
        worker,
        host,
        startPosition,
        startedAt,
        endedAt,
        ending,
        detail,
        checkpoints,
        fencedAt,
        origin,
        stalledOn,
        other);
  }
}
