package dev.mayfly.system.jobs;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** Adds up its positions. Once it has been resumed, it needs much memory for a moment. */
public final class HungryTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private final int megabytes;
  private transient TaskContext context;
  private long position;
  private long sum;
  private boolean saved;

  public HungryTask(int megabytes) {
    this.megabytes = megabytes;
  }

  @Override
  public void restore(TaskContext restored) throws IOException {
    context = restored;
    position = context.position();
    saved = context.savedState().isPresent();
    sum = saved ? context.savedState().orElseThrow().readLong() : 0;
  }

  @Override
  public boolean step() throws IOException, InterruptedException {
    if (position < context.end() - 1) {
      sum += position++;
      return true;
    }
    if (!saved) {
      Thread.sleep(10);
      return true;
    }
    List<byte[]> held = Stream.generate(() -> new byte[1 << 20]).limit(megabytes).toList();
    ObjectWriter out = context.createSegment("txt");
    out.write(
        (sum + "," + held.size() + "," + System.getenv("AWS_LAMBDA_FUNCTION_MEMORY_SIZE") + "\n")
            .getBytes(StandardCharsets.UTF_8));
    out.finish(1);
    position++;
    return false;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    snapshot.state().writeLong(sum);
  }
}
