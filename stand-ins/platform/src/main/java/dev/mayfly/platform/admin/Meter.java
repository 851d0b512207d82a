package dev.mayfly.platform.admin;

/**
 * Use since the platform process started. Billed time includes invocations that are still running.
 *
 * @param invocations those admitted, with retries and duplicates
 * @param throttles calls answered with 429
 * @param warm idle sandboxes, which are not billed
 * @param queued events that wait for capacity or for a retry
 */
public record Meter(
    long invocations,
    long coldStarts,
    long throttles,
    int running,
    int warm,
    int queued,
    int hosts,
    double billedSeconds,
    double gbSeconds,
    double dollars) {}
