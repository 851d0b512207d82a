package dev.mayfly.scheduler.api;

/** Which rows of an output reach the result of a plan that reads it. */
public enum RowsTaken {
  /** The plan only tests other rows against it. */
  NO_ROWS,
  UNKNOWN_ROWS,
  /** They are filtered or reshaped, and take no column from another table. */
  SOME_ROWS,
  /** Every row, but some columns are dropped or computed. */
  CHANGED_ROWS,
  /** Every row, with every column as it is or in a sum. */
  ALL_ROWS
}
