package dev.mayfly.scheduler.api;

import org.jspecify.annotations.Nullable;

/**
 * Identifies the files that a plan reads, beside the outputs that its request names.
 *
 * @param sameAs the key's {@link KeyStatus#listing}, if the files have the same names and bytes as
 *     then. A copy of the bucket may have given them other ETags, and so another hash
 * @param filesUnsure after such a copy, the client can't tell whether they have
 * @param queryUnsure such a copy may have changed the request's hash, which covers the ETags
 */
public record InputListing(
    String hash, @Nullable String sameAs, boolean filesUnsure, boolean queryUnsure) {
  /** What follows this in a hash is for the client's own use, and does not identify the files. */
  public static final String NOTE = "|";

  public static String withoutNotes(String hash) {
    return hash.contains(NOTE) ? hash.substring(0, hash.indexOf(NOTE)) : hash;
  }
}
