package dev.mayfly.sql.subquery;

import java.util.Optional;

/**
 * What one translation of a statement may spend on its subqueries beyond their plain joins. A job
 * may have only 256 stages, and only the planner can tell how many a translation takes.
 */
public final class Allowance {
  /** A guard skips needless work, and its errors name a line, so a usual query gets only those. */
  private static final int FEW = 4;

  /** Guards may share their stages, but each subquery takes one, so no job has room for more. */
  private static final int MOST = 256;

  private final int few;
  private final int most;
  private final boolean plain;
  private int guards;
  private boolean spent;

  private Allowance(int few, int most, boolean plain) {
    this.few = few;
    this.most = most;
    this.plain = plain;
  }

  public static Allowance full() {
    return new Allowance(FEW, MOST, false);
  }

  /** What to try once this one's translation has proved too large, unless nothing can be saved. */
  public Optional<Allowance> smaller() {
    if (guards > 0) {
      return Optional.of(new Allowance(0, few > 0 ? guards / 2 : guards / 4, false));
    }
    return spent ? Optional.of(new Allowance(0, 0, true)) : Optional.empty();
  }

  /** Whether what is left should be kept for the subqueries that can't be {@link Deferred}. */
  boolean isScarce() {
    return guards >= few;
  }

  /** Returns whether there may be one more guard. */
  boolean takeGuard() {
    if (guards == most) {
      return false;
    }
    guards++;
    return true;
  }

  /** Returns whether a subquery may be anything but its plain join. */
  boolean takeRewrite() {
    spent |= !plain;
    return !plain;
  }
}
