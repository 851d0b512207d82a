package dev.mayfly.scheduler.core.leader.stragglers;

/** The product's policy: take a remedy once waiting has cost as much as a wrong guess would. */
public final class Remedies implements StragglerPolicy {
  /** A silence or a stall tends to go on for several times as long as it has lasted. */
  private static final int OUTAGE_TO_COME = 4;

  /** A stage waits so long for a backup rather than risk ending a long call. */
  private static final double BEARABLE_DELAY = 6;

  @Override
  public Remedy choose(Estimate attempt) {
    return switch (attempt.sign()) {
      case SLOW -> once(attempt.doubt() >= attempt.move(), Remedy.MOVE);
      case BLOCKED ->
          attempt.sharedRedo() < BEARABLE_DELAY && attempt.unsaved() > BEARABLE_DELAY
              ? Remedy.GIVE_UP
              : Remedy.BACK_UP;
      case LOST -> {
        boolean outwaited =
            OUTAGE_TO_COME * attempt.doubt() >= Math.min(attempt.sharedRedo(), attempt.unsaved());
        // A backup cannot be split, so it may be the slower way.
        if (attempt.sharedRedo() + attempt.move() < attempt.redo()) {
          yield once(outwaited, Remedy.GIVE_UP);
        }
        // Its slot would go to a cold worker, which may be no quicker to start.
        yield attempt.crowded()
            ? once(outwaited && attempt.doubt() >= 2 * attempt.move(), Remedy.GIVE_UP)
            : Remedy.BACK_UP;
      }
    };
  }

  private static Remedy once(boolean due, Remedy remedy) {
    return due ? remedy : Remedy.WAIT;
  }
}
