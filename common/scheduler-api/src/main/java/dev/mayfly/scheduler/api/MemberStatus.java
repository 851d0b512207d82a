package dev.mayfly.scheduler.api;

import org.jspecify.annotations.Nullable;

/**
 * What one scheduler says of itself. Every member answers, without a token.
 *
 * @param leader whether it leads and is ready for requests
 * @param leaderUrl the API of the member that it takes for the leader
 * @param waitingFor why it takes no part in the log yet, if it does not
 * @param machineMs the time on its machine, in Unix milliseconds
 */
public record MemberStatus(
    String name,
    boolean leader,
    @Nullable String leaderUrl,
    long term,
    long appliedIndex,
    @Nullable String waitingFor,
    @Nullable Long machineMs) {}
