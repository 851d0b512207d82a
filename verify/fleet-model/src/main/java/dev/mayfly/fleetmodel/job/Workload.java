package dev.mayfly.fleetmodel.job;

/**
 * The nightly query, and its clicks.
 *
 * @param bytes of the whole week, as CSV
 * @param fileBytes of each file, as CSV
 * @param skew the exponent of the accounts' Zipf distribution
 * @param mergesEarly false only to show what early merges gain
 */
public record Workload(
    Form form,
    long bytes,
    long fileBytes,
    Format format,
    double skew,
    int accounts,
    boolean mergesEarly) {
  static final int DAYS = 7;

  /** How the query is asked. */
  public enum Form {
    /** Into an output, from files that each have all days. */
    QUERY,
    /** As a new materialized view, from a folder for each day. */
    FIRST_NIGHT,
    /** As that view's refresh, when one day has come and one has gone. */
    NEXT_NIGHT,
    /** Not that query, but an exchange of all rows, in which only links and requests take time. */
    EXCHANGE,
    /** The same, where each row also takes its measured time to compute. */
    COMPUTED_EXCHANGE;

    public boolean exchangesAll() {
      return this == EXCHANGE || this == COMPUTED_EXCHANGE;
    }

    public boolean isAView() {
      return this == FIRST_NIGHT || this == NEXT_NIGHT;
    }
  }

  /** The bytes that must cross the links. */
  public long bytesToScan() {
    int days = form == Form.NEXT_NIGHT ? 1 : DAYS;
    return (long) ((double) (days * filesOfADay() * storedFileBytes()) * format.partRead);
  }

  double clicksOfADay() {
    return (double) bytes / DAYS / Format.CSV.bytesPerClick;
  }

  long filesOfADay() {
    return Math.ceilDiv(bytes / DAYS, fileBytes);
  }

  long storedFileBytes() {
    return (long) (clicksOfADay() * format.bytesPerClick) / filesOfADay();
  }
}
