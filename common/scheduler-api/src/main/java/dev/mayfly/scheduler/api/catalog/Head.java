package dev.mayfly.scheduler.api.catalog;

/**
 * The immutable object that defines an entry, such as a table's metadata file.
 *
 * @param key its key in the bucket. In a {@link Write}, its name in the job's folder instead
 */
public record Head(String key, long size, int crc32c) {}
