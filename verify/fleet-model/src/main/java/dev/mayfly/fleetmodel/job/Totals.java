package dev.mayfly.fleetmodel.job;

import java.util.Arrays;

/**
 * The totals of some clicks by account and day, for the accounts whose hashes lie in {@code [from,
 * to)} out of 1.
 *
 * @param clicks for each day, how many went in, with those of the other accounts
 */
record Totals(double[] clicks, double from, double to) {
  /** A group took 3.05 bytes with up to 40 clicks, about 4 with 500, and 5.7 with 50,000. */
  private static final double LEAST_BYTES = 3.05;

  private static final double CLICKS_OF_THE_LEAST = 40;
  private static final double BYTES_PER_DOUBLING = 0.26;

  /** The week's days, and the one after it. */
  static Totals none(double from, double to) {
    return new Totals(new double[Workload.DAYS + 1], from, to);
  }

  /** Adds those of the other's accounts that are its own too, and returns their part of them. */
  double add(Totals other) {
    double overlap = Math.max(0, Math.min(to, other.to) - Math.max(from, other.from));
    for (int day = 0; day < clicks.length; day++) {
      clicks[day] += other.clicks[day] * overlap / (to - from);
    }
    return overlap / (other.to - other.from);
  }

  Totals times(double part) {
    return new Totals(Arrays.stream(clicks).map(each -> each * part).toArray(), from, to);
  }

  double groups(Keys keys) {
    double groups = 0;
    for (double each : clicks) {
      groups += keys.accountsIn(each);
    }
    return groups * (to - from);
  }

  double bytes(Keys keys) {
    double groups = groups(keys);
    double each = Arrays.stream(clicks).sum() * (to - from) / Math.max(1, groups);
    double doublings = Math.log(Math.max(1, each / CLICKS_OF_THE_LEAST)) / Math.log(2);
    return groups * (LEAST_BYTES + BYTES_PER_DOUBLING * doublings);
  }
}
