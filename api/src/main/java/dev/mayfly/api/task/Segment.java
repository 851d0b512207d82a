package dev.mayfly.api.task;

/**
 * Committed output of an earlier stage.
 *
 * @param origin the index of the planned task that wrote it, or whose split did
 */
public record Segment(StoredObject object, int origin) {}
