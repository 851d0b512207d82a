package dev.mayfly.sql.aggregate;

/** The direction of one key of an ORDER BY. */
public record Direction(boolean descending, boolean nullsFirst) {
  public static final Direction ASCENDING = new Direction(false, false);
}
