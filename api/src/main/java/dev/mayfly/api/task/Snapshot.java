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
}
