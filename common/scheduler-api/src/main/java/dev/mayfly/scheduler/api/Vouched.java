package dev.mayfly.scheduler.api;

import org.jspecify.annotations.Nullable;

/**
 * A leader's word that the log and the bucket agree.
 *
 * @param stamp changes whenever a leader doubts that. What a client does in the bucket between two
 *     equal stamps counts. Schedulers up to 0.3.0 give none.
 * @param marker the key of the last marker that the log has confirmed. The cluster's bucket holds
 *     that or a later one. Schedulers up to 0.5.0 give none.
 */
public record Vouched(boolean current, @Nullable String stamp, @Nullable String marker) {}
