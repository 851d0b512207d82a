package dev.mayfly.system.jobs;

import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;

/** Commits so many empty segments, each with the longest note. */
public final class BallastTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private final int segments;
  private transient TaskContext context;

  public BallastTask(int segments) {
    this.segments = segments;
  }

  @Override
  public void restore(TaskContext restored) {
    context = restored;
  }

  @Override
  public boolean step() throws IOException {
    for (int left = segments; left > 0; left--) {
      context.annotate(context.createSegment("bin").finish(0), new byte[TaskContext.NOTE_BYTES]);
    }
    return false;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public void snapshot(Snapshot snapshot) {
    // It finishes in its first step.
  }
}
