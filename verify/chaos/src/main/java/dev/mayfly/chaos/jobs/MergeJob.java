package dev.mayfly.chaos.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ShuffleJob} whose segments are merged early. An id that counts through both a merge and
 * its input comes out twice. A batch is full once a grant can list no more segments, and merges go
 * on if they shrink them, so each segment has a long note and some padding.
 */
public final class MergeJob {
  /** The extension of the segments that its merges write. */
  public static final String MERGED = "merged";

  private static final int SEGMENTS = 80;

  /** About twenty such notes fill a grant. */
  private static final int NOTE_BYTES = 6 << 10;

  private static final int PADDING = 16 << 10;

  /** A merge has two parts only if each can read half a MiB of every segment. */
  private static final int WIDE_PADDING = 1200 << 10;

  private static final long SLOW_NANOS = 20_000_000;

  private MergeJob() {}

  /** The output is {@code id,value}. */
  public static TaskGraph plan(Work work) {
    // A stall is noticed only after several workers' lives, which a split stage would not last.
    long narrowest = work.kind() == Work.Kind.STALLING_MERGE ? 0 : work.totalRows() / 24;
    return new TaskGraph(
        List.of(
            new TaskGraph.Stage(
                "route", new Scatter(work), List.of(), ShuffleJob.ranges(work), narrowest),
            TaskGraph.Stage.merging(
                "merge", new Merge(work.kind()), new TaskGraph.Merging(2, true)),
            ShuffleJob.gathering()),
        "csv",
        List.of());
  }

  private static final class Scatter extends ShuffleJob.Route {
    private static final long serialVersionUID = 1;
    private final int padding;
    private final long idsPerSegment;
    private final long firstTaskEnd;

    Scatter(Work work) {
      super(work);
      padding = work.kind() == Work.Kind.WIDE_MERGE ? WIDE_PADDING : PADDING;
      idsPerSegment = work.totalRows() / SEGMENTS;
      firstTaskEnd = work.firstId(1);
    }

    /** The first task has a slow tail, which is split again after merges have begun. */
    @Override
    String apply(long id) {
      if (id < firstTaskEnd && id > firstTaskEnd * 4 / 5 && id % 10 == 0) {
        LockSupport.parkNanos(SLOW_NANOS);
      }
      return super.apply(id);
    }

    /** The short tasks write a segment a step, so that a merge begins before the first split. */
    @Override
    boolean isFull(long lines) {
      return lines >= idsPerSegment || (padding == PADDING && position() > firstTaskEnd);
    }

    @Override
    void finish(TaskContext task, ObjectWriter segment, long lines) throws IOException {
      segment.write(("#".repeat(padding) + "\n").getBytes(UTF_8));
      task.annotate(segment.finish(lines), new byte[NOTE_BYTES]);
    }
  }

  /** Its checkpoints commit segments too, which must not count until every part has finished. */
  private static final class Merge implements ResumableTask {
    private static final long serialVersionUID = 1;
    private static final int STEP_MILLIS = 200;

    private final Work.Kind kind;
    private transient @Nullable TaskContext context;
    private transient @Nullable ObjectWriter out;
    private transient long lines;
    private transient int next;

    Merge(Work.Kind kind) {
      this.kind = kind;
    }

    @Override
    public void restore(TaskContext given) throws IOException {
      context = given;
      next = given.savedState().isPresent() ? given.savedState().get().readInt() : 0;
    }

    @Override
    public boolean step() throws IOException, InterruptedException {
      TaskContext task = Objects.requireNonNull(context);
      List<Segment> input = task.input(0);
      Thread.sleep(STEP_MILLIS);
      if (kind == Work.Kind.STALLING_MERGE) {
        return true;
      } else if (kind == Work.Kind.FAILING_MERGE && next == input.size() / 2) {
        throw new IllegalStateException("this merge is meant to fail");
      } else if (next < input.size()) {
        for (String row : ShuffleJob.rows(task, input.get(next++))) {
          copyIfOwn(task, row);
        }
      }
      if (next == input.size()) {
        finishSegment();
      }
      return next < input.size();
    }

    private void copyIfOwn(TaskContext task, String row) throws IOException {
      long place = new SplittableRandom(row.hashCode()).nextLong(TaskGraph.Merging.POSITIONS);
      if (!row.startsWith("#") && task.start() <= place && place < task.end()) {
        if (out == null) {
          out = task.createSegment(MERGED);
        }
        out.write((row + "\n").getBytes(UTF_8));
        lines++;
      }
    }

    @Override
    public long position() {
      TaskContext task = Objects.requireNonNull(context);
      return task.start() + (task.end() - task.start()) * next / task.input(0).size();
    }

    @Override
    public void snapshot(Snapshot snapshot) throws IOException {
      finishSegment();
      snapshot.state().writeInt(next);
    }

    private void finishSegment() throws IOException {
      if (out != null) {
        out.finish(lines);
        out = null;
        lines = 0;
      }
    }
  }
}
