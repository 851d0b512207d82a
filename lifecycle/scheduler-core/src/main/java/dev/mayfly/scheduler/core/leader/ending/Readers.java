package dev.mayfly.scheduler.core.leader.ending;

/**
 * What the rest of a job takes for the segments that a stage leaves. It is a rough copy of the
 * planner's choice between reading at once and adding a level of mergers, by sizes alone.
 *
 * @param ranges the most tasks that can share out a segment's keys
 * @param taskRate the bytes that one task reads and handles in a second
 * @param storeRate the bytes that the store moves in a second
 * @param mergedBytes what is left once everything is merged, which is infinite if rows don't shrink
 */
record Readers(
    int slots,
    int ranges,
    double taskRate,
    double storeRate,
    double readsPerSecond,
    double mergedBytes) {
  /** To start a level of mergers, and to wait for the last of them. */
  private static final double LEVEL_SECONDS = 1.2;

  /** A row of the result takes about this many times as long as one that is only merged. */
  private static final int RESULT_WEIGHT = 4;

  double seconds(double segments, double bytes) {
    double result = Double.isFinite(mergedBytes) ? RESULT_WEIGHT * Math.min(bytes, mergedBytes) : 0;
    double best = pass(segments, bytes, 1, result);
    for (int groups = 2; groups <= Math.min(slots, segments / 2); groups *= 2) {
      double merged = Math.min(bytes, groups * mergedBytes);
      double level = pass(segments, bytes, groups, merged) + LEVEL_SECONDS;
      best = Math.min(best, level + pass(groups, merged, 1, result));
    }
    return best;
  }

  /** One stage, whose tasks each take a range of keys from a group of segments. */
  private double pass(double segments, double bytes, int groups, double written) {
    double alone = (bytes + written) / taskRate / groups;
    double perRange = segments / readsPerSecond;
    double most = Math.max(1, Math.min(ranges, slots / groups));
    double best = perRange > 0 ? Math.clamp(Math.sqrt(alone / perRange), 1, most) : 1;
    return best * perRange + Math.max(alone / best, bytes / storeRate);
  }
}
