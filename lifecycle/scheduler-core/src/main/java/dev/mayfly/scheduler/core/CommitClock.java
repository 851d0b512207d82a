package dev.mayfly.scheduler.core;

/** Gives commits their times. */
public interface CommitClock {
  /** For a leader that knows of no clock but its own, and can't tell whether that is right. */
  CommitClock UNCHECKED = (leaderMs, pastMs) -> Math.max(leaderMs, pastMs + 1);

  /**
   * @param leaderMs the time by which the leader stamps its records
   * @param pastMs the latest time as of which a query has been answered
   */
  long dateMs(long leaderMs, long pastMs);
}
