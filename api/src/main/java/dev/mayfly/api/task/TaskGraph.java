package dev.mayfly.api.task;

import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A planned job. Each stage reads only earlier ones, and the last stage's segments are the output.
 *
 * @param format what the manifest calls the output's format, such as {@code csv}
 * @param columns the output's columns, for the manifest; may be empty
 */
public record TaskGraph(List<Stage> stages, String format, List<OutputColumn> columns) {
  public TaskGraph {
    stages = List.copyOf(stages);
    columns = List.copyOf(columns);
  }

  /**
   * Tasks that run the same code.
   *
   * @param inputs the indexes of the stages whose segments it reads, as {@link TaskContext#input}
   * @param minSplit the narrowest range that a split may leave, or zero to forbid splits. A split
   *     cuts a task's unread range at any position and gives the rest to a task with no state.
   * @param merges present if the stage only merges the segments of the one before it
   * @param memoryMb its tasks start on the smallest workers with this much memory, or else on the
   *     largest. Zero means the cluster's usual size
   */
  public record Stage(
      String name,
      ResumableTask code,
      List<Integer> inputs,
      List<Task> tasks,
      long minSplit,
      @Nullable Merging merges,
      int memoryMb) {
    public Stage {
      inputs = List.copyOf(inputs);
      tasks = List.copyOf(tasks);
      if (memoryMb < 0) {
        throw new IllegalArgumentException("a stage's memory can't be negative");
      }
    }

    /** A stage for workers of the usual size. */
    public Stage(
        String name,
        ResumableTask code,
        List<Integer> inputs,
        List<Task> tasks,
        long minSplit,
        @Nullable Merging merges) {
      this(name, code, inputs, tasks, minSplit, merges, 0);
    }

    /** A stage that does not merge. */
    public Stage(
        String name, ResumableTask code, List<Integer> inputs, List<Task> tasks, long minSplit) {
      this(name, code, inputs, tasks, minSplit, null);
    }

    /** The same stage, for workers with at least this much memory. So 1 asks for the smallest. */
    public Stage withMemoryMb(int leastMb) {
      return new Stage(name, code, inputs, tasks, minSplit, merges, leastMb);
    }

    /**
     * Lets the scheduler merge the segments of the stage before this one, while that stage runs.
     * Later stages name that stage as their input, and get some of its rows through merges and the
     * others as they were written, in any order.
     *
     * <p>A merge's tasks all have the same segments as input 0. Their ranges share out {@code [0,
     * Merging.POSITIONS)}, and each must write exactly the rows whose keys fall to its range.
     */
    public static Stage merging(String name, ResumableTask code, Merging merges) {
      return new Stage(name, code, List.of(), List.of(), 0, merges);
    }
  }

  /**
   * What the scheduler needs to know of a merging stage's code.
   *
   * @param mostParts the most tasks among which it can share out the keys
   * @param shrinks whether it may write fewer bytes than it reads, and not only fewer segments
   */
  public record Merging(int mostParts, boolean shrinks) {
    /** The positions that a merge's tasks share out. */
    public static final long POSITIONS = 1L << 40;
  }

  /**
   * One task, which covers positions {@code [start, end)}. What a position means is up to its code.
   *
   * @param weight its work relative to the stage's other tasks, or zero for {@code end - start}
   * @param uncut spans that splits should leave whole, such as compressed files: start, end, start,
   *     end and so on, ascending. There may be 256 spans.
   */
  public record Task(long start, long end, long weight, byte[] payload, List<Long> uncut)
      implements Serializable {
    public Task {
      uncut = List.copyOf(uncut);
    }

    /** A task that may be cut anywhere. */
    public Task(long start, long end, long weight, byte[] payload) {
      this(start, end, weight, payload, List.of());
    }

    /** A task with no payload. */
    public Task(long start, long end) {
      this(start, end, 0, new byte[0]);
    }
  }

  /** A column of the output, with its type as SQL spells it. */
  public record OutputColumn(String name, String type) {}
}
