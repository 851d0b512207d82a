package dev.mayfly.benchmarks.finish;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** Reads the segments of the {@link WritingTask}s in its range, and writes a line about each. */
final class ReadingTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private transient @Nullable TaskContext context;
  private transient long position;
  private transient String lines = "";

  /** Supplies a segment's bytes. */
  interface Source {
    void copyTo(OutputStream out) throws IOException;
  }

  /** Its checksum is not the CRC-32C that the engine itself checks. */
  static String line(int task, Source source) throws IOException {
    CRC32 checksum = new CRC32();
    source.copyTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    return task + "," + checksum.getValue();
  }

  @Override
  public void restore(TaskContext restored) throws IOException {
    context = restored;
    position = restored.position();
    lines = restored.savedState().isPresent() ? restored.savedState().get().readUTF() : "";
  }

  @Override
  public boolean step() throws IOException {
    TaskContext task = Objects.requireNonNull(context);
    Segment segment = task.input(0).get((int) position++);
    try (InputStream in = task.read(segment.object(), 0, segment.object().size())) {
      lines += line(segment.origin(), in::transferTo) + "\n";
    }
    if (position < task.end()) {
      return true;
    }
    ObjectWriter out = task.createSegment("csv");
    out.write(lines.getBytes(UTF_8));
    out.finish(task.end() - task.start());
    return false;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    snapshot.state().writeUTF(lines);
  }
}
