package dev.mayfly.alternatives.sharing;

import dev.mayfly.alternatives.sharing.NightModel.Job;

/** Who gets the next slot. Slots are dealt one at a time, each to the job of lowest rank. */
enum Policy {
  /** The analyst who has been dealt the fewest. */
  MAX_MIN,

  /** The same, and a task can be asked to yield as soon as it has started. */
  SHORT_TURNS,

  /** Max-min, with a tenth of the slots kept for jobs that may be small. */
  RESERVED_SLOTS,

  /** The analyst who has used the least of late, so that newcomers go first. */
  RECENT_USE,

  /** Max-min after the jobs that may be small, as in the scheduler. */
  HEAD_START;

  static final double NEVER = Double.POSITIVE_INFINITY;

  /** A slot that is dealt now counts as this many seconds of use. */
  private static final double LOOK_AHEAD = 5;

  double rank(Job job, int slotsLeft, int slots) {
    int dealt = job.analyst.dealt;
    return switch (this) {
      case MAX_MIN, SHORT_TURNS -> dealt;
      case RESERVED_SLOTS -> job.mayBeSmall || slotsLeft > slots / 10 ? dealt : NEVER;
      case RECENT_USE -> job.analyst.recentUse + dealt * LOOK_AHEAD;
      case HEAD_START -> job.mayBeSmall ? -1 / (1 + job.arrivedAt) : dealt;
    };
  }

  double shortestTurn() {
    return this == SHORT_TURNS ? 0 : 0.5;
  }
}
