package dev.mayfly.platform.admin;

import dev.mayfly.platform.profile.FaultKind;
import java.time.Duration;

/**
 * A fault that was carried out.
 *
 * @param injected whether an admin call asked for it, rather than the profile
 * @param midTask whether the worker had announced a running attempt and not yet its end
 * @param victim the invocation at that moment, with the attempt that was hit
 */
public record FiredFault(
    long at,
    FaultKind kind,
    Duration duration,
    boolean injected,
    boolean midTask,
    InvocationView victim) {}
