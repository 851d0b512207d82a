package dev.mayfly.fleetmodel.job;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/** How many accounts so many clicks have, when accounts follow a Zipf distribution. */
final class Keys {
  /** Counts are worked out for this many numbers of rows in each doubling. */
  private static final int STEPS = 4;

  private static final int DOUBLINGS = 48;

  /** Accounts whose ranks are this close are taken to be equally busy. */
  private static final double BAND = 1.02;

  private final double[] accountsIn = new double[STEPS * DOUBLINGS + 1];

  Keys(double skew, int accounts) {
    double total = overBands(accounts, rank -> Math.pow(rank, -skew));
    Arrays.setAll(
        accountsIn,
        step -> {
          double rows = Math.pow(2, (double) step / STEPS);
          return overBands(accounts, rank -> -Math.expm1(-rows * Math.pow(rank, -skew) / total));
        });
  }

  private static double overBands(int accounts, DoubleUnaryOperator ofRank) {
    double sum = 0;
    for (int first = 1, next; first <= accounts; first = next) {
      next = Math.clamp((long) (first * BAND), first + 1, accounts + 1);
      sum += (next - first) * ofRank.applyAsDouble((first + next - 1) / 2.0);
    }
    return sum;
  }

  double accountsIn(double rows) {
    if (rows <= 1) {
      return rows;
    }
    double step = STEPS * Math.log(rows) / Math.log(2);
    int below = (int) step;
    return accountsIn[below] + (step - below) * (accountsIn[below + 1] - accountsIn[below]);
  }
}
