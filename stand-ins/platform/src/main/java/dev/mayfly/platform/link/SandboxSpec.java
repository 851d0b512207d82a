package dev.mayfly.platform.link;

/**
 * What is fixed when a sandbox is made. A warm sandbox with another spec is replaced, not reused.
 *
 * @param alias by which its function was called, or empty
 * @param cores the share of a core's time that it may use, or 0 for no cap
 * @param relay whether the control connection goes through a relay that can cut it
 * @param bandwidthMbit the cap on storage traffic each way, or 0 for none
 */
public record SandboxSpec(
    String alias, int memoryMb, double cores, int diskMb, boolean relay, double bandwidthMbit) {}
