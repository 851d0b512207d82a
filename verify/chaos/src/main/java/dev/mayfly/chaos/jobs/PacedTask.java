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

  private static final String MARK = "chaos.job";

  private final String extension;
  private final String job;
  private transient @Nullable TaskContext context;
  private transient @Nullable ObjectWriter segment;
  private transient long lines;
  private transient long position;
  private transient long end;

  /** Creates the code of a job that {@code job} tells from every other. */
  PacedTask(String extension, String job) {
    this.extension = extension;
    this.job = job;
  }

  /** Leaves the job's mark on the process, and returns whether another job has left one. */
  private boolean sharesProcess() {
    return !job.equals(System.getProperties().computeIfAbsent(MARK, _ -> job));
  }

  /** Applies one id, and returns its line of output. */
  abstract String apply(long id);

  /** Whether a segment should end before the next checkpoint. */
  boolean isFull(long segmentLines) {
    return false;
  }

  void finish(TaskContext task, ObjectWriter full, long segmentLines) throws IOException {
    full.finish(segmentLines);
  }

  @Override
  public void restore(TaskContext given) throws IOException {
    context = given;
    position = given.position();
    end = given.end();
  }

  @Override
  public final boolean step() throws IOException, InterruptedException {
    TaskContext task = Objects.requireNonNull(context);
    for (int i = 0; i < IDS_PER_STEP && position < end; i++, lines++) {
      if (segment == null) {
        segment = task.createSegment(extension);
      }
      // As with a changed time zone, the rows are then wrong and nothing is thrown.
      segment.write((apply(sharesProcess() ? 0 : position) + "\n").getBytes(UTF_8));
      position++;
    }
    Thread.sleep(IDS_PER_STEP);
    if (position == end || isFull(lines)) {
      finishSegment();
    }
    return position < end;
  }

  @Override
  public final long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    finishSegment();
  }

  /** Half of the cuts are taken under way, and the others by stopping. */
  @Override
  public boolean narrow(long newEnd) {
    end = newEnd;
    return newEnd % 2 == 0;
  }

  private void finishSegment() throws IOException {
    if (segment != null) {
      finish(Objects.requireNonNull(context), segment, lines);
      segment = null;
      lines = 0;
    }
  }
}
