package dev.mayfly.alternatives.stragglers;

import com.google.protobuf.ByteString;

/** How large the nightly job's partial results are, by measurements of its scan. */
final class NightlyKeys {
  private static final double[] SECONDS = {0.01, 1, 6, 22, 171, 1000, 1e7};
  private static final double[] MEGABYTES = {0.02, 0.9, 3.3, 8, 22, 29, 30};
  private static final int SKETCH_BYTES = 144;
  private static final int BUCKET_BYTES = 5 * 256;

  private NightlyKeys() {}

  /** Of the groups in so many milliseconds of one worker's scan. */
  static double bytesOf(long scanMs) {
    double seconds = Math.max(SECONDS[0], (double) scanMs / 1000);
    int above = 1;
    while (SECONDS[above] < seconds) {
      above++;
    }
    double along =
        Math.log(seconds / SECONDS[above - 1]) / Math.log(SECONDS[above] / SECONDS[above - 1]);
    return 1e6 * MEGABYTES[above - 1] * Math.pow(MEGABYTES[above] / MEGABYTES[above - 1], along);
  }

  /** A note of the real size, for a segment with this share of the buckets. */
  static ByteString note(double share) {
    return ByteString.copyFrom(new byte[SKETCH_BYTES + (int) (share * BUCKET_BYTES)]);
  }
}
