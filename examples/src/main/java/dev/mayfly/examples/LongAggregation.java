package dev.mayfly.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskJob;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Totals a long stream of seeded events by key, in tasks that outlive many workers. It shows the
 * resumable-task interface: a payload for each task, and large state saved as changes.
 *
 * <p>Arguments, all optional: {@code tasks=1 state-mb=64 events=N seconds=0 seed=1 save=changes}.
 * Each task has {@code state-mb} of totals, and by default two events for each key. With {@code
 * seconds}, a task is paced to work for that long and never catches up after a delay. {@code
 * save=whole} writes all state at every checkpoint.
 *
 * <p>The output has a row {@code task,bucket,total,digest} for each of a task's {@link #BUCKETS}:
 * over the events whose key modulo that number is the bucket, the sum of the amounts, and the
 * wrapping sum of each amount times its key.
 */
public final class LongAggregation implements TaskJob {
  public static final int BUCKETS = 256;
  public static final int KEYS_PER_MB = (1 << 20) / Long.BYTES;

  private static final int MAX_STATE_MB = 8192;

  /** One event of a task's stream. */
  public record Event(int key, long amount) {
    /** The event at a position. Task {@code n} of a job has the seed {@code seed + n}. */
    public static Event at(long seed, long position, int keys) {
      long bits = new SplittableRandom((seed << 40) + position).nextLong();
      return new Event((int) (((bits >>> 32) * keys) >>> 32), 1 + (bits & 0xFFFF));
    }
  }

  @Override
  public TaskGraph plan(Catalog catalog, List<String> arguments) {
    Map<String, String> options = parse(arguments);
    int stateMb = Integer.parseInt(options.getOrDefault("state-mb", "64"));
    int keys = stateMb * KEYS_PER_MB;
    long events = Long.parseLong(options.getOrDefault("events", Long.toString(2L * keys)));
    int taskCount = Integer.parseInt(options.getOrDefault("tasks", "1"));
    if (stateMb < 1 || stateMb > MAX_STATE_MB || events < 1 || taskCount < 1) {
      throw new BadInputException(
          "state-mb is from 1 to " + MAX_STATE_MB + ", and events and tasks are at least 1");
    }
    long seed = Long.parseLong(options.getOrDefault("seed", "1"));
    List<TaskGraph.Task> tasks = new ArrayList<>();
    for (int task = 0; task < taskCount; task++) {
      tasks.add(
          new TaskGraph.Task(
              0, events, 0, ByteBuffer.allocate(Long.BYTES).putLong(seed + task).array()));
    }
    Duration duration = Duration.parse("PT" + options.getOrDefault("seconds", "0") + "S");
    Totalling code = new Totalling(keys, duration, "whole".equals(options.get("save")));
    return new TaskGraph(
        List.of(new TaskGraph.Stage("total", code, List.of(), tasks, 0)),
        "csv",
        Stream.of("task", "bucket", "total", "digest")
            .map(name -> new TaskGraph.OutputColumn(name, "BIGINT"))
            .toList());
  }

  private static Map<String, String> parse(List<String> arguments) {
    Map<String, String> options = new HashMap<>();
    for (String argument : arguments) {
      if (!argument.matches(
          "(tasks|state-mb)=\\d{1,9}|seconds=\\d{1,9}(\\.\\d{1,3})?"
              + "|(events|seed)=\\d{1,12}|save=(changes|whole)")) {
        throw new BadInputException(
            "LongAggregation takes tasks=N, state-mb=N, events=N, seconds=N, seed=N and"
                + " save=changes|whole, not "
                + argument);
      }
      String[] parts = argument.split("=", 2);
      options.put(parts[0], parts[1]);
    }
    return options;
  }

  /** A position is the number of an event. */
  private static final class Totalling implements ResumableTask {
    private static final long serialVersionUID = 1;
    private static final int MAX_EVENTS_PER_STEP = 1 << 16;
    private static final Duration PACED_STEP = Duration.ofMillis(20);

    private final int keys;
    private final Duration duration;
    private final boolean savesWhole;

    private transient @Nullable TaskContext context;
    private transient @Nullable SavedTotals totals;
    private transient long position;

    Totalling(int keys, Duration duration, boolean savesWhole) {
      this.keys = keys;
      this.duration = duration;
      this.savesWhole = savesWhole;
    }

    @Override
    public void restore(TaskContext restored) {
      if ((long) keys * Long.BYTES > restored.memoryBudget()) {
        throw new BadInputException(
            "state-mb is over this worker's budget of " + (restored.memoryBudget() >> 20));
      }
      context = restored;
      totals = new SavedTotals(restored, keys);
      position = restored.position();
    }

    @Override
    public boolean step() throws IOException, InterruptedException {
      TaskContext task = Objects.requireNonNull(context);
      SavedTotals state = Objects.requireNonNull(totals);
      if (!state.loadSome()) {
        return true;
      }
      if (position == task.end()) {
        writeSummary(task, state);
        return false;
      }
      long started = System.nanoTime();
      double nanosPerEvent = (double) duration.toNanos() / task.end();
      int most = Math.clamp((long) (PACED_STEP.toNanos() / nanosPerEvent), 1, MAX_EVENTS_PER_STEP);
      long count = Math.min(most, task.end() - position);
      long seed = ByteBuffer.wrap(task.payload()).getLong();
      for (long end = position + count; position < end; position++) {
        Event event = Event.at(seed, position, keys);
        state.add(event.key(), event.amount());
      }
      Thread.sleep(
          Duration.ofNanos((long) (count * nanosPerEvent) - (System.nanoTime() - started)));
      return true;
    }

    private void writeSummary(TaskContext task, SavedTotals state) throws IOException {
      long[] sums = new long[BUCKETS];
      long[] digests = new long[BUCKETS];
      for (int key = 0; key < keys; key++) {
        sums[key % BUCKETS] += state.get(key);
        digests[key % BUCKETS] += state.get(key) * key;
      }
      ObjectWriter out = task.createSegment("csv");
      out.write("task,bucket,total,digest\n".getBytes(UTF_8));
      for (int bucket = 0; bucket < BUCKETS; bucket++) {
        out.write(
            (task.origin() + "," + bucket + "," + sums[bucket] + "," + digests[bucket] + "\n")
                .getBytes(UTF_8));
      }
      out.finish(BUCKETS);
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public void snapshot(Snapshot snapshot) throws IOException {
      Objects.requireNonNull(totals).save(snapshot, savesWhole);
    }
  }
}
