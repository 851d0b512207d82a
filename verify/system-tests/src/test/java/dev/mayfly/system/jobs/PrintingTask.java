package dev.mayfly.system.jobs;

import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;

/** Prints its position on both standard streams, and then ends or throws. */
public final class PrintingTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private final boolean fails;
  private long position;

  public PrintingTask(boolean fails) {
    this.fails = fails;
  }

  @Override
  public void restore(TaskContext context) {
    position = context.position();
  }

  @Override
  public boolean step() {
    System.out.println("café " + position);
    System.err.println("\u001b[2Jwarning " + position);
    if (fails) {
      throw new IllegalStateException("no rates");
    }
    position++;
    return false;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) {}
}
