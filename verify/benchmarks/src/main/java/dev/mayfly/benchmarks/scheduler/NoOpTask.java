package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;

/** Covers its range in one step, and writes nothing. */
final class NoOpTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private transient long position;

  @Override
  public void restore(TaskContext context) {
    position = context.position();
  }

  @Override
  public boolean step() {
    return false;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) {}
}
