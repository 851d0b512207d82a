package dev.mayfly.alternatives.stragglers;

import com.google.protobuf.ByteString;

/**
 * How large the nightly job's partial results are, by measurements of its scan. {@code -Ddays=1}
 * scans one day of the week, and {@code -DbitsPerGroup=32} packs the groups as 0.4.0 did.
 */
final class NightlyKeys {
  static final int DAYS = Integer.getInteger("days", 7);
  static final double BYTES_PER_GROUP = Integer.getInteger("bitsPerGroup", 24) / 8.0;

  private static final double[] SECONDS = {0.01, 1, 6, 22, 171, 1000, 1e7};
  private static final double[] MILLIONS = {0.005, 0.23, 0.86, 2.07, 5.6, 6.95, 7};
  private static final int SKETCH_BYTES = 144;
  private static final int BUCKET_BYTES = 5 * 256;

  private NightlyKeys() {}

  /** The groups in so many milliseconds of one worker's scan. */
  static double groupsIn(long scanMs) {
    double seconds = Math.max(SECONDS[0], (double) scanMs / 1000 * 7 / DAYS);
    int above = 1;
    while (SECONDS[above] < seconds) {
      above++;
    }
    double along =
        Math.log(seconds / SECONDS[above - 1]) / Math.log(SECONDS[above] / SECONDS[above - 1]);
    return 1e6
        * DAYS
        / 7
        * MILLIONS[above - 1]
        * Math.pow(MILLIONS[above] / MILLIONS[above - 1], along);
  }

  /** A note of the real size, for a segment with this share of the buckets. */
  static ByteString note(double share) {
    return ByteString.copyFrom(new byte[SKETCH_BYTES + (int) (share * BUCKET_BYTES)]);
  }
}
