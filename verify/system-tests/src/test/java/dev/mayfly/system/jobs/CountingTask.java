package dev.mayfly.system.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;

/**
 * Writes each number of its range with the sum so far. The number comes from its position and the
 * sum from its state, so the output is wrong unless position, state and output move together.
 */
public final class CountingTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private final Gates gates;
  private final Duration pace;
  private final int ballastBytes;
  private transient TaskContext context;
  private transient ObjectWriter segment;
  private long beganAtMs;
  private long rows;
  private long position;
  private long sum;

  /**
   * Sets how it runs.
   *
   * @param gates closed at positions
   * @param pace how long each number takes
   * @param ballastBytes added to the state, so that it does not fit in a log record
   */
  public CountingTask(Gates gates, Duration pace, int ballastBytes) {
    this.gates = gates;
    this.pace = pace;
    this.ballastBytes = ballastBytes;
  }

  @Override
  public void restore(TaskContext context) throws IOException {
    this.context = context;
    beganAtMs = System.currentTimeMillis();
    gates.started(context);
    position = context.position();
    DataInputStream state = context.savedState().orElse(null);
    if (state != null) {
      sum = state.readLong();
      state.readFully(new byte[ballastBytes]);
    }
  }

  @Override
  public boolean step() throws IOException, InterruptedException {
    gates.stepped(context, beganAtMs);
    if (position == context.end()) {
      finishSegment();
      return false;
    }
    if (!gates.holds(position)) {
      Thread.sleep(pace);
      if (segment == null) {
        segment = context.createSegment("txt");
      }
      sum += position;
      segment.write((position + "," + sum + "\n").getBytes(UTF_8));
      rows++;
      position++;
    }
    return true;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    finishSegment();
    snapshot.state().writeLong(sum);
    snapshot.state().write(new byte[ballastBytes]);
  }

  private void finishSegment() throws IOException {
    if (segment != null) {
      segment.finish(rows);
      segment = null;
      rows = 0;
    }
  }
}
