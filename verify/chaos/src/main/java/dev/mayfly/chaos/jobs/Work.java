package dev.mayfly.chaos.jobs;

import java.io.Serializable;
import java.util.List;
import java.util.SplittableRandom;

/**
 * All that a job's right answer depends on. Each task reads about one row a millisecond.
 *
 * @param rows of each task of the first stage
 */
public record Work(Kind kind, long seed, List<Integer> rows) implements Serializable {
  /** The accounts that a ledger's events name. The last has no rate, so the join drops it. */
  public static final int ACCOUNTS = 40;

  /** Which job. */
  public enum Kind {
    SHUFFLE,
    CHAIN,
    LEDGER,
    MERGE,
    WIDE_MERGE,
    FAILING_MERGE,
    STALLING_MERGE
  }

  public Work {
    rows = List.copyOf(rows);
  }

  /** The id of a task's first row. Ids run through all tasks, from zero. */
  public long firstId(int task) {
    return rows.stream().limit(task).mapToLong(Integer::longValue).sum();
  }

  /** The rows of all tasks. */
  public long totalRows() {
    return firstId(rows.size());
  }

  /** The input value of a row. */
  public long value(long id) {
    return new SplittableRandom(seed + id).nextLong(1_000_000);
  }

  /** Whether a ledger's event has an amount that can't be read, and so is a bad record. */
  public boolean isDamaged(long id) {
    return value(id) % 23 == 0;
  }

  /** The account of a ledger's event. Low numbers are hot. */
  public long account(long id) {
    return Math.min(value(id) % ACCOUNTS, value(id) / ACCOUNTS % ACCOUNTS + 10);
  }
}
