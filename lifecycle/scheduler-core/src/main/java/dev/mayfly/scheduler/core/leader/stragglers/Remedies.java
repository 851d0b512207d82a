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
        // A backup needs a slot, and cannot be split, so it may be the slower way.
        if (!attempt.crowded() && attempt.redo() <= attempt.sharedRedo() + attempt.move()) {
          yield Remedy.BACK_UP;
        }
        double risk = Math.min(attempt.sharedRedo(), attempt.unsaved());
        yield once(OUTAGE_TO_COME * attempt.doubt() >= risk, Remedy.GIVE_UP);
      }
    };
  }

  private static Remedy once(boolean due, Remedy remedy) {
    return due ? remedy : Remedy.WAIT;
  }
}
