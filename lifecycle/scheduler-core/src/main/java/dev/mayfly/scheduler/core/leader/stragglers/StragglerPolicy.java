package dev.mayfly.scheduler.core.leader.stragglers;

/** Chooses what to do about an attempt that has fallen behind. */
public interface StragglerPolicy {
  /** What the leader can do. */
  enum Remedy {
    WAIT,
    /** Have it save, and give the task to another worker. */
    MOVE,
    /** Run the task beside it from the last checkpoint, and keep whichever gets further. */
    BACK_UP,
    /** End its lease, and so lose what it has not saved. */
    GIVE_UP
  }

  Remedy choose(Estimate estimate);
}
