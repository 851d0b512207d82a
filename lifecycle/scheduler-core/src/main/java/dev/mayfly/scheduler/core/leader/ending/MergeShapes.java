package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.leader.sharing.StoreCost;

/**
 * How much one merge should take, and in how many parts. Each part reads from every segment, and
 * each merge leaves one more segment for others to read, so small merges and quick ones both load
 * the store.
 *
 * @param segments how many of this kind are left to merge, with those that are still to come
 * @param bytes in all of those
 * @param taskRate the bytes that one part reads in a second
 * @param partBytes the most that one part can hold. With more, it may pass groups on several times
 * @param outputBytes what a merge writes
 * @param horizon the seconds until the store has passed on the last of the stage's segments
 * @param busy how many of those the store will be busy for
 */
record MergeShapes(
    double segments,
    double bytes,
    double taskRate,
    double partBytes,
    double outputBytes,
    double horizon,
    double busy,
    StoreCost cost,
    int mostParts) {
  /** A longer one would keep the task that gave way to it far behind the others. */
  private static final double LONGEST_SECONDS = 12;

  /** A part takes about this long anyway, to start and to write. */
  private static final double SHORTEST_SECONDS = 0.5;

  /** About how many tasks will read a part of a merge's output. */
  private static final double LATER_READS = 24;

  /** To merge its output in turn. A merge leaves half of the time, or this at a full store. */
  private static final double NEXT_MERGE_SECONDS = 4;

  /** While there is time, requests may take this many times as long, so that a merge is in time. */
  private static final double SPARE_REQUESTS = 1.5;

  private static final double SHORTEST_TRIAL_SECONDS = 1;
  private static final int TRIALS_IN_THE_HORIZON = 10;

  /** For how long each part should read. */
  double seconds() {
    // At this length the parts, their requests and their outputs each take a third of the time.
    double quickest = Math.cbrt(segments * cost.perRead() * bytes * outputSeconds() / taskRate);
    double inTime = Math.max(horizon / 2, busy - NEXT_MERGE_SECONDS);
    // At a full store, more parts would end no sooner.
    double longest = Math.clamp(busy - NEXT_MERGE_SECONDS, LONGEST_SECONDS, 2 * LONGEST_SECONDS);
    return Math.clamp(Math.max(inTime, quickest), SHORTEST_SECONDS, longest);
  }

  /** Whether a merge that waited for more segments would keep the stage's readers waiting. */
  boolean isPressed() {
    return horizon <= NEXT_MERGE_SECONDS / 2 + seconds();
  }

  private double outputSeconds() {
    return cost.toWrite(1, outputBytes) + cost.toRead(LATER_READS, outputBytes);
  }

  /** The bytes in a merge at which the store has the least to do. */
  double bestBytes() {
    double ofAPart = taskRate * seconds();
    double each = bytes / Math.max(1, segments);
    double parts = Math.rint(Math.sqrt(outputSeconds() * each / cost.perRead() / ofAPart));
    return Math.clamp(parts, 1, mostParts) * ofAPart;
  }

  /** The parts for a merge that reads so many bytes, where {@code slots} can run at once. */
  int partsFor(double read, int slots) {
    double alone = (read + Math.min(read, outputBytes)) / taskRate;
    // If all segments were read so, their requests should take no longer than a part does.
    double byRequests = Math.sqrt(alone / cost.perRead() / Math.max(1, segments));
    double byTime =
        isPressed()
            ? Math.min(alone / SHORTEST_SECONDS, byRequests)
            : Math.min(alone / seconds(), SPARE_REQUESTS * byRequests);
    long byMemory = Math.round(read / partBytes + 1 / 3.0);
    return Math.clamp(Math.max(byMemory, Math.min(slots, Math.round(byTime))), 1, mostParts);
  }

  /** The same for the first merge, whose end most others wait for. */
  int partsForATrial(double read, int slots) {
    double seconds = Math.max(SHORTEST_TRIAL_SECONDS, horizon / TRIALS_IN_THE_HORIZON);
    long parts = Math.min(slots, Math.round(read / taskRate / seconds));
    return Math.clamp(parts, partsFor(read, slots), mostParts);
  }
}
