package dev.mayfly.scheduler.api;

import java.util.List;

/**
 * What went wrong in a period and is in no job's status. It is only ever shown.
 *
 * @param refused the latest first
 * @param droppedUntil the time of the latest refusal that was dropped for room, if that is after
 *     the start of the period, and otherwise zero
 * @param silentMembers how many members did not answer, and so may know of more
 */
public record Incidents(
    List<RefusedRun> refused, List<Outage> outages, long droppedUntil, int silentMembers) {

  /** A client's word that it was asked for a run, and could start no job for it. */
  public record Report(String name, String output, String cause) {
    /** The most characters of each field. */
    public static final int MOST_TEXT = 500;
  }

  /** A report, as a member has noted it. */
  public record RefusedRun(long at, String analyst, String name, String output, String cause) {}

  /** A time in which no job could commit anything. */
  public record Outage(Kind kind, long from, long to) {}

  /** What was away. */
  public enum Kind {
    STORAGE,
    /** No scheduler led. */
    CLUSTER
  }
}
