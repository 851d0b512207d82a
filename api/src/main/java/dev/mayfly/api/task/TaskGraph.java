package dev.mayfly.api.task;

import java.io.Serializable;
import java.util.List;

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
   */
  public record Stage(
      String name, ResumableTask code, List<Integer> inputs, List<Task> tasks, long minSplit) {
    public Stage {
      inputs = List.copyOf(inputs);
      tasks = List.copyOf(tasks);
    }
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
