package dev.mayfly.scheduler.core.leader.stragglers;

/** The product's policy: take a remedy once waiting has cost as much as a wrong guess would. */
public final class Remedies implements StragglerPolicy {
  /** Less doubt than this is the jitter of heartbeats. */
  private static final double LEAST_DOUBT = 0.5;

  /** A silence or a stall tends to go on for several times as long as it has lasted. */
  private static final int OUTAGE_TO_COME = 4;

  /** A stage waits so long for a backup rather than risk ending a long call. */
  private static final double BEARABLE_DELAY = 10;

  @Override
  public Remedy choose(Estimate attempt) {
    if (attempt.doubt() < LEAST_DOUBT) {
      return Remedy.WAIT;
    }
    Remedy backUp = attempt.critical() ? Remedy.BACK_UP : Remedy.WAIT;
    return switch (attempt.sign()) {
      // It may be in a call that takes as long anywhere, so it is left running if at all possible.
      case BLOCKED ->
          attempt.sharedRedo() < BEARABLE_DELAY && attempt.catchUp() > BEARABLE_DELAY
              ? Remedy.GIVE_UP
              : backUp;
      case SILENT, STALLED -> {
        if (attempt.sharedRedo() + attempt.move() >= attempt.redo()) {
          yield backUp;
        }
        // A backup cannot be split, so it would be the slower way.
        yield OUTAGE_TO_COME * attempt.doubt() >= attempt.sharedRedo()
            ? Remedy.GIVE_UP
            : Remedy.WAIT;
      }
      case SLOW -> {
        if (!attempt.yielding() && attempt.finish() > 2 * attempt.move()) {
          yield attempt.doubt() >= attempt.move() ? Remedy.MOVE : Remedy.WAIT;
        }
        yield attempt.redo() < attempt.finish() ? backUp : Remedy.WAIT;
      }
    };
  }
}
