package dev.mayfly.scheduler.api;

/**
 * Identifies the files that a plan reads, beside the outputs that its request names.
 *
 * @param hash equal to the key's {@link KeyStatus#listing} if the files have the same names and
 *     bytes as then, though a copy of the bucket may have given them other ETags
 * @param filesUnsure after such a copy, the client can't tell whether they have
 * @param queryUnsure such a copy may have changed the request's hash, which covers the ETags
 */
public record InputListing(String hash, boolean filesUnsure, boolean queryUnsure) {}
