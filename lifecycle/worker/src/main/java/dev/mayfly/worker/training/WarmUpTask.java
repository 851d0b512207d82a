package dev.mayfly.worker.training;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs until it is asked for a checkpoint; once resumed, prints, writes a segment and ends. */
final class WarmUpTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private transient @Nullable TaskContext context;

  @Override
  public void restore(TaskContext restored) {
    context = restored;
    var _ = restored.keptState();
  }

  @Override
  public boolean step() throws IOException, InterruptedException {
    TaskContext task = Objects.requireNonNull(context);
    if (task.savedState().isEmpty()) {
      Thread.sleep(1);
      return true;
    }
    ObjectWriter segment = task.createSegment("bin");
    long bytes = task.savedState().get().transferTo(segment);
    System.out.println(segment.finish(bytes).key());
    return false;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    snapshot.state().write(Objects.requireNonNull(context).payload());
  }
}
