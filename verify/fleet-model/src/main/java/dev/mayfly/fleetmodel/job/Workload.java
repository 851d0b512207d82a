package dev.mayfly.fleetmodel.job;

/**
 * The nightly query, and its clicks.
 *
 * @param bytes of the whole week, as CSV
 * @param skew the exponent of the accounts' Zipf distribution
 * @param mergesEarly false only to show what early merges gain
 */
public record Workload(
    Form form, long bytes, long fileBytes, double skew, int accounts, boolean mergesEarly) {
  static final int DAYS = 7;

  /** How the query is asked. */
  public enum Form {
    /** Into an output, from files that each have all days. */
    QUERY,
    /** As a new materialized view, from a folder for each day. */
    FIRST_NIGHT,
    /** As that view's refresh, when one day has come and one has gone. */
    NEXT_NIGHT
  }

  /** The bytes that must cross the links. */
  public long bytesToScan() {
    return form == Form.NEXT_NIGHT ? bytes / DAYS : bytes;
  }
}
