package dev.mayfly.scheduler.api;

/** Asks leave to delete the versions of an output that are older than {@code oldestKept}. */
public record PruneRequest(String output, long oldestKept) {}
