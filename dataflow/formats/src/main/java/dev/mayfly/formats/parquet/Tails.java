package dev.mayfly.formats.parquet;

/**
 * Guesses how much of a file's end holds its footer, from the footers that the scan has met. Too
 * little costs a request, and too much is a large part of what a narrow scan fetches.
 */
public final class Tails {
  private static final int SHORTEST = 32 << 10;
  private static final int LONGEST = 1 << 20;
  private static final double FIRST_SHARE = 1.0 / 256;
  private static final double MARGIN = 1.5;

  /** The most that a footer has been of its file, or zero before the first. */
  private double largestShare;

  /** A piece of a file also wants the indexes of pages, which lie before the footer. */
  int length(long fileBytes, boolean whole) {
    double learnt = MARGIN * largestShare;
    double share = whole && learnt > 0 ? learnt : Math.max(FIRST_SHARE, learnt);
    return Math.clamp((long) (share * (double) fileBytes), SHORTEST, LONGEST);
  }

  void met(int footerBytes, long fileBytes) {
    largestShare = Math.max(largestShare, (double) footerBytes / (double) fileBytes);
  }
}
