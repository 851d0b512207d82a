package dev.mayfly.chaos.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Routes each id to a partition that is drawn anew by every attempt, so a result that mixes two
 * runs of a task loses some ids and repeats others. Its first stage can be split.
 */
public final class ShuffleJob {
  /** The extension of the segments between its stages. */
  public static final String INTERMEDIATE = "routed";

  private static final int PARTITIONS = 3;
  private static final int NARROWEST_SPLIT = 200;

  private ShuffleJob() {}

  /** The output is {@code id,value}. */
  public static TaskGraph plan(Work work) {
    return new TaskGraph(
        List.of(
            new TaskGraph.Stage("route", new Route(work), List.of(), ranges(work), NARROWEST_SPLIT),
            gathering()),
        "csv",
        List.of());
  }

  /** The stage that reads the first one. */
  static TaskGraph.Stage gathering() {
    List<TaskGraph.Task> gatherers = Collections.nCopies(PARTITIONS, new TaskGraph.Task(0, 1));
    return new TaskGraph.Stage("gather", new Gather(), List.of(0), gatherers, 0);
  }

  static List<String> rows(TaskContext task, Segment segment) throws IOException {
    try (InputStream in = task.read(segment.object(), 0, segment.object().size())) {
      return new String(in.readAllBytes(), UTF_8).lines().toList();
    }
  }

  static List<TaskGraph.Task> ranges(Work work) {
    return IntStream.range(0, work.rows().size())
        .mapToObj(task -> new TaskGraph.Task(work.firstId(task), work.firstId(task + 1)))
        .toList();
  }

  static class Route extends PacedTask {
    private static final long serialVersionUID = 1;
    private final Work work;

    Route(Work work) {
      super(INTERMEDIATE, Long.toString(work.seed()));
      this.work = work;
    }

    @Override
    String apply(long id) {
      return ThreadLocalRandom.current().nextInt(PARTITIONS) + " " + id + "," + work.value(id);
    }
  }

  /** Reads a segment a step. Only its state says how far it is, so the list must not change. */
  private static final class Gather implements ResumableTask {
    private static final long serialVersionUID = 1;
    private static final int STEP_MILLIS = 30;

    private transient @Nullable TaskContext context;
    private transient int next;
    private transient boolean done;

    @Override
    public void restore(TaskContext given) throws IOException {
      context = given;
      next = given.savedState().isPresent() ? given.savedState().get().readInt() : 0;
    }

    @Override
    public boolean step() throws IOException, InterruptedException {
      TaskContext task = Objects.requireNonNull(context);
      List<Segment> input = task.input(0);
      if (next < input.size()) {
        copyOwnRows(task, input.get(next++));
        Thread.sleep(STEP_MILLIS);
      }
      done = next >= input.size();
      return !done;
    }

    private static void copyOwnRows(TaskContext task, Segment segment) throws IOException {
      String mine = task.origin() + " ";
      List<String> rows = rows(task, segment).stream().filter(r -> r.startsWith(mine)).toList();
      ObjectWriter out = task.createSegment("csv");
      for (String row : rows) {
        out.write((row.substring(mine.length()) + "\n").getBytes(UTF_8));
      }
      out.finish(rows.size());
    }

    @Override
    public long position() {
      return done ? 1 : 0;
    }

    @Override
    public void snapshot(Snapshot snapshot) throws IOException {
      snapshot.state().writeInt(next);
    }
  }
}
