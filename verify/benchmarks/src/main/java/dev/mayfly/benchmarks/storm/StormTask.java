package dev.mayfly.benchmarks.storm;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Holds its worker for one pause a position, then writes what it saw of its payload and range. */
final class StormTask implements ResumableTask {
  private static final long serialVersionUID = 1;
  private static final Duration STEP = Duration.ofMillis(250);

  /** A range of this many positions takes a second. */
  static final int STEPS_A_SECOND = 4;

  private transient @Nullable TaskContext context;
  private transient long position;
  private transient long steps;

  /** Fails unless the lines are those of one task for each of these payloads' checksums. */
  static void check(List<String> lines, List<Long> checksums, long steps) throws IOException {
    List<String> expected =
        IntStream.range(0, checksums.size())
            .mapToObj(task -> answer(task, checksums.get(task), steps))
            .sorted()
            .toList();
    if (!lines.stream().sorted().toList().equals(expected)) {
      throw new IOException("the storm's output is wrong");
    }
  }

  private static String answer(int task, long payloadChecksum, long steps) {
    return task + "," + payloadChecksum + "," + steps;
  }

  /** Not the CRC-32C that the engine itself checks. */
  static long checksum(byte[] payload) {
    CRC32 checksum = new CRC32();
    checksum.update(payload);
    return checksum.getValue();
  }

  @Override
  public void restore(TaskContext restored) throws IOException {
    context = restored;
    position = restored.position();
    steps = restored.savedState().isPresent() ? restored.savedState().get().readLong() : 0;
  }

  @Override
  public boolean step() throws IOException, InterruptedException {
    TaskContext task = Objects.requireNonNull(context);
    Thread.sleep(STEP);
    steps++;
    if (position + 1 < task.end()) {
      position++;
      return true;
    }
    ObjectWriter out = task.createSegment("csv");
    out.write((answer(task.origin(), checksum(task.payload()), steps) + "\n").getBytes(UTF_8));
    out.finish(1);
    return false;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    snapshot.state().writeLong(steps);
  }
}
