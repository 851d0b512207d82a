package dev.mayfly.api.task;

/**
 * An immutable object that a task wrote: a segment of output, or a piece of saved state.
 *
 * @param rows what its writer counted
 */
public record StoredObject(String key, long size, int crc32c, long rows) {}
