package dev.mayfly.benchmarks.nightly;

import dev.mayfly.benchmarks.data.Clickstream;
import dev.mayfly.benchmarks.data.Dataset;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The main job in waves of uneven tasks. Each file is a task of 1 to 2 MB, and workers read rows at
 * the pace that makes the mean task take {@code taskTime}.
 */
public record PacedWorkload(Dataset data, int tasks, double rowsPerSecond) {
  private static final int ACCOUNTS = 100_000;
  private static final int PAYLOAD_BYTES = 4 << 20;
  private static final int FEWEST_ROWS = 1_000_000 / Clickstream.ROW_BYTES + 1;

  /** Generates and stores the input. */
  public static PacedWorkload generate(ObjectStore store, long seed, int tasks, Duration taskTime)
      throws IOException {
    return paced(Dataset.generate(store, seed, ACCOUNTS, rows(seed, tasks)), tasks, taskTime);
  }

  /** The same workload, on input that stays in the store for later runs. */
  public static PacedWorkload kept(ObjectStore store, long seed, int tasks, Duration taskTime)
      throws IOException {
    return paced(Dataset.kept(store, seed, ACCOUNTS, rows(seed, tasks)), tasks, taskTime);
  }

  private static int[] rows(long seed, int tasks) {
    return new SplittableRandom(seed)
        .doubles(tasks)
        .mapToInt(x -> (int) (FEWEST_ROWS * Math.pow(2, x)))
        .toArray();
  }

  private static PacedWorkload paced(Dataset data, int tasks, Duration taskTime) {
    return new PacedWorkload(
        data, tasks, (double) data.rows() / tasks * 1000 / (double) taskTime.toMillis());
  }

  /** The time that all reads take at the pace. */
  public double workSeconds() {
    return (double) data.rows() / rowsPerSecond;
  }

  public Submission submission() throws IOException {
    return Run.example(
        "PacedNightlyJob",
        List.of(
            data.clicks(),
            data.billing(),
            Double.toString(rowsPerSecond),
            Integer.toString(PAYLOAD_BYTES)));
  }
}
