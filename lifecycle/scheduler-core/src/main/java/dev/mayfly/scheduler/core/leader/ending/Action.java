package dev.mayfly.scheduler.core.leader.ending;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/** What the leader can do to bring a job's end forward. */
public enum Action {
  /** Give the end of a task's unread range to new tasks. */
  SPLIT,
  /** Have an attempt pass its rows on, so that they can be merged before its stage ends. */
  FLUSH,
  /** Have new tasks rewrite some of a running stage's segments. */
  MERGE,
  /** Let a stage's readers take the inputs of a merge, and not wait for it. */
  DROP_MERGE,
  /** Have an attempt save, and give its task to another worker. */
  MOVE,
  /** Run a task beside an attempt that has fallen behind, and keep whichever gets further. */
  BACKUP,
  /** Run a short task twice. */
  TWIN,
  /** End a lease, and so lose what it has not saved. */
  GIVE_UP,
  /** Move a whole stage to larger workers. */
  MOVE_UP;

  public static final Set<Action> ALL = Collections.unmodifiableSet(EnumSet.allOf(Action.class));

  /** Leaves each task with its worker until its lease ends. */
  public static final Set<Action> WITHOUT_REMEDIES =
      Collections.unmodifiableSet(EnumSet.complementOf(EnumSet.of(MOVE, BACKUP, TWIN, GIVE_UP)));
}
