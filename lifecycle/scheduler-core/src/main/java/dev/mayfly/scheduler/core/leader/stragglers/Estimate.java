package dev.mayfly.scheduler.core.leader.stragglers;

/**
 * What is known of an attempt that has fallen behind, and what each way of helping it would take.
 * Times are in seconds, and are infinite where nothing is known.
 *
 * @param doubt the time that it has lost, beyond what is usual in its stage
 * @param unsaved its work since its last checkpoint
 * @param redo for another worker to do the task from that checkpoint
 * @param sharedRedo until the stage ends if that work is split between all of the stage's slots
 * @param move what it costs to save the task and restore it on another worker
 * @param crowded whether a backup would have to wait for one of its peers to end
 */
public record Estimate(
    Sign sign,
    double doubt,
    double unsaved,
    double redo,
    double sharedRedo,
    double move,
    boolean crowded) {
  /** How it shows that it has fallen behind. */
  public enum Sign {
    /** It moves at a fraction of its stage's pace, and can be asked to save. */
    SLOW,
    /** The job's own code may be in a long call, which would take as long anywhere. */
    BLOCKED,
    /** It is silent, stands still or is slow to save, and the job's own code is not the cause. */
    LOST
  }
}
