package dev.mayfly.storage.server.s3;

import java.util.Map;

/**
 * What the store has done since it started.
 *
 * @param requests authenticated requests, by operation
 * @param bytesIn bytes of request bodies
 * @param bytesOut bytes of objects that it has sent
 * @param faults injected faults, by kind
 */
public record Statistics(
    Map<String, Long> requests, long bytesIn, long bytesOut, Map<String, Long> faults) {}
