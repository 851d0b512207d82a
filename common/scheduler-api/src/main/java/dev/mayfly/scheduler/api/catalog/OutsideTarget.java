package dev.mayfly.scheduler.api.catalog;

/**
 * The table of an attached catalog to which a commit goes.
 *
 * @param folder as {@code s3://BUCKET/PATH/}, under one of the catalog's prefixes. The job's files
 *     lie in a folder of their own in there
 */
public record OutsideTarget(EntryName name, String uuid, String folder) {}
