package dev.mayfly.scheduler.api;

/**
 * The first step of a submit: claims an output path and a job id to upload under.
 *
 * @param key the analyst's name for this submit; repeating it returns the same job
 * @param requestHash identifies what is being submitted; a repeat must carry the same
 * @param firstTriedAt when the key was first sent, so that a retry older than the history is
 *     refused
 */
public record ReserveRequest(
    String key, String requestHash, long firstTriedAt, String output, boolean replace) {}
