package dev.mayfly.scheduler.api;

/**
 * What tells a plan's input from another once the bucket has been copied, which changes ETags.
 *
 * @param hash of the files' names and sizes
 * @param newestAt when the store took the newest file, or the newest output was sealed, in Unix
 *     milliseconds
 */
public record InputListing(String hash, long newestAt) {}
