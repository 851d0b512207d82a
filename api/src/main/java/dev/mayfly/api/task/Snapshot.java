package dev.mayfly.api.task;

import java.io.DataOutputStream;

/** Receives a task's state for one checkpoint. */
public interface Snapshot {
  /** The stream that {@link TaskContext#savedState} will replay. The worker closes it. */
  DataOutputStream state();

  /**
   * Keeps a closed object from {@link TaskContext#createState} alive with this checkpoint. Name
   * every object that is still needed each time, so that large state can be saved as changes.
   */
  void keep(StoredObject object);

  /**
   * Whether the attempt stops after this snapshot. State that would only be written out as a
   * segment later is then better written as one now.
   */
  default boolean isLast() {
    return false;
  }
}
