package dev.mayfly.api.task;

import java.util.List;

/**
 * The code of a stage that plans the rest of its job from what earlier stages wrote. The stage must
 * be the job's last so far, and have one task that can't be split.
 *
 * <p>The new stages are committed with the task's result. If an input of the task has to be
 * computed again, they are dropped, and the task runs again.
 */
public interface PlanningTask extends ResumableTask {
  /** The most tasks that one plan may hold. A plan can end with another planning stage. */
  int MOST_TASKS = 32_000;

  /**
   * Returns the stages that follow this one. It is called once, after the last step. They are
   * numbered on from this stage, and may read any earlier one.
   */
  List<TaskGraph.Stage> stages() throws Exception;

  /**
   * How many tasks its widest stage will probably have, or zero if that is unknown. The client asks
   * before the submit, so that their workers start while a narrower first stage runs.
   */
  default int expectedWidth() {
    return 0;
  }
}
