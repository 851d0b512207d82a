package dev.mayfly.benchmarks.recovery;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sleeps at each position, and notes when each attempt took its first step and the one before it
 * its last saved step. Its output is those notes, and the sum of the positions that it covered.
 */
final class StopwatchTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  static final long STEP_MS = 20;

  /** Marks, in its payload, a task whose positions take ten times as long as planned. */
  static final byte HEAVY = 1;

  /** Marks a task whose first attempt hangs in the middle, as if its worker were stuck. */
  static final byte HANGS = 2;

  private transient @Nullable TaskContext context;
  private transient String notes = "";
  private transient long position;
  private transient long sum;
  private transient long lastStepAt;
  private transient boolean stepped;

  @Override
  public void restore(TaskContext given) throws IOException {
    context = given;
    position = given.position();
    notes = "";
    DataInputStream state = given.savedState().orElse(null);
    if (state != null) {
      notes = state.readUTF();
      sum = state.readLong();
      lastStepAt = state.readLong();
    }
  }

  @Override
  public boolean step() throws IOException, InterruptedException {
    TaskContext task = Objects.requireNonNull(context);
    if (!stepped) {
      notes +=
          "start " + task.origin() + " " + lastStepAt + " " + System.currentTimeMillis() + "\n";
      stepped = true;
    }
    if (position == task.end()) {
      ObjectWriter out = task.createSegment("txt");
      out.write((notes + "sum " + task.origin() + " " + sum + " 0\n").getBytes(US_ASCII));
      out.finish(notes.lines().count() + 1);
      return false;
    }
    Thread.sleep(millisAt(task));
    sum += ++position;
    lastStepAt = System.currentTimeMillis();
    return true;
  }

  private long millisAt(TaskContext task) {
    byte[] payload = task.payload();
    if (payload.length > 0 && payload[0] == HEAVY) {
      return 10 * STEP_MS;
    }
    // The payload says until when it hangs, so that a later attempt gets past.
    if (payload.length > 0 && payload[0] == HANGS && position == 100) {
      long until = ByteBuffer.wrap(payload, 1, Long.BYTES).getLong();
      return System.currentTimeMillis() < until ? Duration.ofHours(1).toMillis() : STEP_MS;
    }
    return STEP_MS;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    snapshot.state().writeUTF(notes);
    snapshot.state().writeLong(sum);
    snapshot.state().writeLong(lastStepAt);
  }
}
