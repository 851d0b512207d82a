package dev.mayfly.benchmarks.storm;

import java.util.Locale;

/** The kinds of storm. All but {@link #DISTINCT} share one payload. */
enum Scenario {
  SHARED,
  DISTINCT,
  /** Some workers take longer than a lease to fetch their payload. */
  SLOW,
  /** Every control connection is reset once half of the workers have dialled in. */
  CUT,
  /** The leader is killed once half of the workers have dialled in. */
  KILL,
  /** See {@link Losses}. */
  LOSSES;

  boolean hasOutage() {
    return this == CUT || this == KILL;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
