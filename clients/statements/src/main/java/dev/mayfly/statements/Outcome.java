package dev.mayfly.statements;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.scheduler.api.JobStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What starting a statement has led to. A {@code type} is its first words, such as INSERT. */
public sealed interface Outcome {
  /** The whole answer. */
  record Rows(Schema columns, List<Row> rows) implements Outcome {}

  /**
   * The job of a query.
   *
   * @param columns null if an earlier start planned it
   */
  record Query(JobStatus job, @Nullable Schema columns) implements Outcome {}

  /** The job of a change, whose status says in the end what it has committed. */
  record Change(String type, JobStatus job) implements Outcome {}

  /**
   * A change that has succeeded.
   *
   * @param rows how many it wrote or changed; null if it changed only definitions
   * @param job the one that committed it; null if there was nothing to do
   * @param repeat whether an earlier send of its key did the work
   * @param files how many files its loads have taken; null if it had no load
   */
  record Finished(
      String type, @Nullable Long rows, @Nullable String job, boolean repeat, @Nullable Long files)
      implements Outcome {
    public Finished(String type, @Nullable Long rows, @Nullable String job, boolean repeat) {
      this(type, rows, job, repeat, null);
    }
  }
}
