package dev.mayfly.storage;

/**
 * Requests sent, retries included, in the two classes that S3 bills. Listings count as writes, and
 * deletes, which are free, as neither.
 */
public record RequestCounts(long reads, long writes) {
  public RequestCounts minus(RequestCounts earlier) {
    return new RequestCounts(reads - earlier.reads, writes - earlier.writes);
  }
}
