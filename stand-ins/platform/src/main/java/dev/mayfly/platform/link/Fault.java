package dev.mayfly.platform.link;

import dev.mayfly.platform.profile.FaultKind;
import java.time.Duration;

/**
 * One fault, without a victim or a moment.
 *
 * @param speed for a slow fault, the share of the time for which the worker runs
 */
public record Fault(long id, FaultKind kind, Duration duration, double speed, boolean injected) {}
