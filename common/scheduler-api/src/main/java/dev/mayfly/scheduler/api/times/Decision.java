package dev.mayfly.scheduler.api.times;

/**
 * Something that the leader ordered to end a stage sooner, such as a split, a backup or a merge.
 *
 * @param task -1 if it concerns the whole stage
 * @param action and {@code reason} are a few words from a fixed list, which a release may change
 */
public record Decision(long at, int stage, int task, String action, String reason) {}
