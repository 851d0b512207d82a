package dev.mayfly.replication;

import java.time.Duration;

/**
 * Limits and timers of the log.
 *
 * @param electionTimeout the least silence from a leader after which a follower stands for election
 * @param snapshotEntries entries after which a snapshot is taken and the log before it is dropped
 * @param snapshotBytes bytes of entries after which the same happens
 * @param reserveBytes free disk space below which {@link ReplicatedLog#diskShortage} reports
 * @param purgeEvery the longest that an applied entry stays on the disk of a member that runs
 */
public record LogTuning(
    Duration electionTimeout,
    long snapshotEntries,
    long snapshotBytes,
    long reserveBytes,
    Duration purgeEvery) {
  public static final LogTuning DEFAULT =
      new LogTuning(Duration.ofMillis(750), 50_000, 64L << 20, 512L << 20);

  public LogTuning(
      Duration electionTimeout, long snapshotEntries, long snapshotBytes, long reserveBytes) {
    this(electionTimeout, snapshotEntries, snapshotBytes, reserveBytes, Duration.ofMinutes(15));
  }

  /** The size of one of the log's files. */
  long segmentBytes() {
    return Math.clamp(snapshotBytes / 4, 1L << 14, 8L << 20);
  }
}
