package dev.mayfly.benchmarks.finish;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Waits for an instant that all tasks share, and then writes one segment of random bytes. */
final class WritingTask implements ResumableTask {
  private static final long serialVersionUID = 1;
  private static final long STEP_MS = 250;
  private static final int BLOCK_BYTES = 100_000;

  private final long atMs;
  private final long bytes;
  private transient @Nullable TaskContext context;

  WritingTask(long atMs, long bytes) {
    this.atMs = atMs;
    this.bytes = bytes;
  }

  /** Writes one task's bytes. Each block is cheap to make, and differs from every other. */
  static void write(int task, long bytes, OutputStream out) throws IOException {
    byte[] block = new byte[BLOCK_BYTES];
    new SplittableRandom(task).nextBytes(block);
    for (long done = 0; done < bytes; done += BLOCK_BYTES) {
      ByteBuffer.wrap(block).putLong(done);
      out.write(block, 0, (int) Math.min(BLOCK_BYTES, bytes - done));
    }
  }

  @Override
  public void restore(TaskContext restored) {
    context = restored;
  }

  @Override
  public boolean step() throws IOException, InterruptedException {
    long waitMs = atMs - System.currentTimeMillis();
    if (waitMs > 0) {
      Thread.sleep(Math.min(waitMs, STEP_MS));
      return true;
    }
    TaskContext task = Objects.requireNonNull(context);
    ObjectWriter out = task.createSegment("bytes");
    write(task.origin(), bytes, out);
    out.finish(1);
    return false;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public void snapshot(Snapshot snapshot) {}
}
