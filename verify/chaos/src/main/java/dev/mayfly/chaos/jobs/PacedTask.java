package dev.mayfly.chaos.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Covers a range of ids at about one a millisecond, and writes a segment for each checkpoint. */
abstract class PacedTask implements ResumableTask {
  private static final long serialVersionUID = 1;
  private static final int IDS_PER_STEP = 20;

  private final String extension;
  private transient @Nullable TaskContext context;
  private transient @Nullable ObjectWriter segment;
  private transient long lines;
  private transient long position;

  PacedTask(String extension) {
    this.extension = extension;
  }

  /** Applies one id, and returns its line of output. */
  abstract String apply(long id);

  @Override
  public void restore(TaskContext given) throws IOException {
    context = given;
    position = given.position();
  }

  @Override
  public final boolean step() throws IOException, InterruptedException {
    TaskContext task = Objects.requireNonNull(context);
    for (int i = 0; i < IDS_PER_STEP && position < task.end(); i++, lines++) {
      if (segment == null) {
        segment = task.createSegment(extension);
      }
      segment.write((apply(position++) + "\n").getBytes(UTF_8));
    }
    Thread.sleep(IDS_PER_STEP);
    if (position == task.end()) {
      finishSegment();
    }
    return position < task.end();
  }

  @Override
  public final long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    finishSegment();
  }

  private void finishSegment() throws IOException {
    if (segment != null) {
      segment.finish(lines);
      segment = null;
      lines = 0;
    }
  }
}
