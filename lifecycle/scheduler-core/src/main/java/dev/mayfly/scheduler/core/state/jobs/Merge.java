package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SavedMerge;
import java.util.List;

/**
 * Tasks that rewrite some of a stage's segments, each for one part of the keys. What they write
 * takes the place of all those segments at once, when the last of them finishes, or never.
 */
public final class Merge {
  private final List<ObjectRef> inputs;
  private final List<Task> tasks;
  private final long inputBytes;
  private final long inputRows;
  public SavedMerge.State state = SavedMerge.State.OPEN;

  Merge(List<ObjectRef> inputs, List<Task> tasks) {
    this.inputs = List.copyOf(inputs);
    inputBytes = inputs.stream().mapToLong(ObjectRef::getSize).sum();
    inputRows = inputs.stream().mapToLong(ObjectRef::getRows).sum();
    this.tasks = List.copyOf(tasks);
    tasks.forEach(task -> task.merge = this);
  }

  public List<ObjectRef> inputs() {
    return inputs;
  }

  public long inputBytes() {
    return inputBytes;
  }

  public long inputRows() {
    return inputRows;
  }

  public List<Task> tasks() {
    return tasks;
  }

  /** What its tasks have committed. */
  public List<ObjectRef> outputs() {
    return tasks.stream().flatMap(task -> task.segments.stream()).toList();
  }

  public SavedMerge.State state() {
    return state;
  }

  public boolean tasksHaveFinished() {
    return tasks.stream().allMatch(Task::finished);
  }
}
