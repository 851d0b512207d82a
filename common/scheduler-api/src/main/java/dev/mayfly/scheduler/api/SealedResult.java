package dev.mayfly.scheduler.api;

import org.jspecify.annotations.Nullable;

/**
 * What a gateway's query will publish, if it succeeds.
 *
 * @param manifest its text, or null unless the job is being published
 */
public record SealedResult(@Nullable String manifest) {}
