package dev.mayfly.api.task;

import java.io.Serializable;

/**
 * The code of one stage. Each attempt of each task gets its own deserialized copy, and one thread
 * calls it: {@link #restore}, then {@link #step} until it returns false, with {@link #snapshot}
 * between steps whenever the worker wants a checkpoint, then {@link #close}.
 *
 * <p>An attempt can end at any instant. The next one starts from the last snapshot that reached the
 * log, and whatever was written after that snapshot is discarded.
 */
public interface ResumableTask extends Serializable {
  /** Prepares to continue from {@link TaskContext#position} with {@link TaskContext#savedState}. */
  void restore(TaskContext context) throws Exception;

  /**
   * Does a little work, ideally under 50 ms of it. A worker can only checkpoint between steps.
   *
   * @return false once the whole range is covered and every output object is closed
   */
  boolean step() throws Exception;

  /**
   * Returns the position before which all input is covered. It never goes back, and stays within
   * the task's range.
   */
  long position();

  /** Saves all that {@link #restore} needs besides the position, and closes open output objects. */
  void snapshot(Snapshot snapshot) throws Exception;

  /**
   * Makes the range end earlier, at a place beyond {@link #position}, since other tasks take the
   * rest. It is called straight after a {@link #snapshot}, and only in a stage that allows splits.
   *
   * @return false if the task can't do that. It is then restored from that snapshot with the new
   *     end, which costs a little time
   */
  default boolean narrow(long end) throws Exception {
    return false;
  }

  /** Releases resources, however the attempt ended. */
  default void close() throws Exception {}
}
