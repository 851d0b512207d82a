package dev.mayfly.scheduler.core.leader.stragglers;

/**
 * What is known of an attempt that has fallen behind, and what each way of helping it would take.
 * Times are in seconds, and are infinite where nothing is known.
 *
 * @param doubt the time that it has lost, beyond what is usual in its stage
 * @param finish until it finishes, if it goes on as it does now
 * @param catchUp for another worker to get from the last checkpoint to where it is
 * @param redo for another worker to do the task from its last checkpoint
 * @param sharedRedo until the stage ends if that work is split between all of the stage's slots
 * @param move what it costs to save the task and restore it on another worker
 * @param yielding whether it has already been asked to save and give its task back
 * @param critical whether the stage's end waits for it
 */
public record Estimate(
    Sign sign,
    double doubt,
    double finish,
    double catchUp,
    double redo,
    double sharedRedo,
    double move,
    boolean yielding,
    boolean critical) {
  /** How it shows that it has fallen behind. */
  public enum Sign {
    /** Its worker is not heard from. */
    SILENT,
    /** Its heartbeats show no progress, and the job's own code may be in a long call. */
    BLOCKED,
    /** Its heartbeats show no progress, and no call of the job's own code can explain that. */
    STALLED,
    /** It moves, at a fraction of its stage's pace. */
    SLOW
  }
}
