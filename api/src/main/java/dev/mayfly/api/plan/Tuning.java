package dev.mayfly.api.plan;

import java.io.Serializable;

/**
 * Overrides of the planner's sizing, none of which changes a result. Zero leaves it to the planner.
 *
 * @param bytesPerTask the input that one scan task reads, or {@link #TASK_PER_FILE}
 * @param partitions the number of tasks that read an exchange
 */
public record Tuning(long bytesPerTask, int partitions) implements Serializable {
  public static final Tuning AUTOMATIC = new Tuning(0, 0);

  /** As {@code bytesPerTask}: files are neither packed together nor cut. */
  public static final long TASK_PER_FILE = -1;

  public Tuning {
    Checks.require(
        bytesPerTask >= TASK_PER_FILE && partitions >= 0, "Task sizes cannot be negative");
  }
}
