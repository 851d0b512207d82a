package dev.mayfly.sql.subquery;

/**
 * Counts a statement's {@link Guard guards}. Each reads the outer rows again and adds about four
 * stages, of which a job may have only 256.
 */
public final class Allowance {
  /** A guard skips needless work, and its errors name a line, so a usual query gets only those. */
  private static final int FEW = 4;

  private static final int MOST = 24;

  private int guards;

  /** Whether what is left should be kept for the subqueries that {@link Deferral} can't take. */
  boolean isScarce() {
    return guards >= FEW;
  }

  /** Returns whether there may be one more guard. */
  boolean take() {
    return guards++ < MOST;
  }
}
