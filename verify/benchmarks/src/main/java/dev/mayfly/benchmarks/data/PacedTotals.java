package dev.mayfly.benchmarks.data;

import dev.mayfly.examples.LongAggregation;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A job of {@link LongAggregation}, whose tasks are paced with no catching up.
 *
 * @param events for each task
 */
public record PacedTotals(long seed, int tasks, Duration taskTime, int stateMb, long events) {

  /** The job's arguments. {@code save} is {@code changes} or {@code whole}. */
  public List<String> arguments(String save) {
    return List.of(
        "tasks=" + tasks,
        "state-mb=" + stateMb,
        "events=" + events,
        "seconds=" + BigDecimal.valueOf(taskTime.toMillis(), 3),
        "seed=" + seed,
        "save=" + save);
  }

  public double workSeconds() {
    return (double) tasks * (double) taskTime.toMillis() / 1000;
  }

  /** Compares the lines of the job's output with the answer, in any order. */
  public void check(List<String> lines) throws IOException {
    List<String> rows = lines.stream().filter(line -> !line.startsWith("task,")).sorted().toList();
    if (!rows.equals(answer().stream().sorted().toList())) {
      throw new IOException("wrong answer: the " + rows.size() + " rows of " + this + " differ");
    }
  }

  /** The right rows, straight from the events: no totals by key, and nothing saved. */
  private List<String> answer() {
    int keys = stateMb * LongAggregation.KEYS_PER_MB;
    List<String> rows = new ArrayList<>();
    for (int task = 0; task < tasks; task++) {
      long[] sums = new long[LongAggregation.BUCKETS];
      long[] digests = new long[LongAggregation.BUCKETS];
      for (long position = 0; position < events; position++) {
        LongAggregation.Event event = LongAggregation.Event.at(seed + task, position, keys);
        sums[event.key() % sums.length] += event.amount();
        digests[event.key() % sums.length] += event.amount() * event.key();
      }
      for (int bucket = 0; bucket < sums.length; bucket++) {
        rows.add(task + "," + bucket + "," + sums[bucket] + "," + digests[bucket]);
      }
    }
    return rows;
  }
}
