package dev.mayfly.system.jobs;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Adds a line to a local file, and writes all that the file then holds. */
public final class AppendingTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private final String file;
  private transient TaskContext context;

  public AppendingTask(Path file) {
    this.file = file.toString();
  }

  @Override
  public void restore(TaskContext restored) {
    context = restored;
  }

  @Override
  public boolean step() throws IOException {
    Path path = Path.of(file);
    Files.writeString(path, "x\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    ObjectWriter out = context.createSegment("txt");
    Files.copy(path, out);
    out.finish(1);
    return false;
  }

  @Override
  public long position() {
    return context.position();
  }

  @Override
  public void snapshot(Snapshot snapshot) {}
}
