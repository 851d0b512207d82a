package dev.mayfly.scheduler.api;

/** Gives up the try at a submit that reserved with this {@code tryId}. */
public record ReleaseRequest(String tryId) {}
