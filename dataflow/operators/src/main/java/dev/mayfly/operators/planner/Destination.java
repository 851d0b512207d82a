package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Sink;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;

/** Where a plan's rows go. It travels to every round of planning. */
public interface Destination extends Serializable {
  /** Takes the plan's columns, and after them any that the {@link #arrangement} adds. */
  Sink.Spec sink();

  /** How rows must reach the sink, if that matters. */
  default Optional<Arrangement> arrangement() {
    return Optional.empty();
  }

  /**
   * The job's last stage, of one task, if the sink's is not.
   *
   * @param writers the number of the sink's stage
   */
  default Optional<TaskGraph.Stage> after(int writers) {
    return Optional.empty();
  }

  /** The same, given the stages that store parts of a materialized view. */
  default Optional<TaskGraph.Stage> after(int writers, List<Integer> keepers) {
    return after(writers);
  }

  /**
   * Rows with equal keys go to few tasks, and each task gets its rows in order.
   *
   * @param keying adds columns, so that rows have these {@code types}
   * @param keys none if any task may get any row
   */
  record Arrangement(
      Operator.Spec keying, List<Type> types, List<Integer> keys, List<SortKey> order) {}

  /** What follows the sinks of all a job's destinations. */
  interface LastStage extends Serializable {
    /** As {@link Destination#after}, with the stage of each sink. */
    Optional<TaskGraph.Stage> after(List<Integer> writers, List<Integer> keepers);
  }

  /** That of a job with one destination. */
  record OwnLastStage(Destination only) implements LastStage {
    @Override
    public Optional<TaskGraph.Stage> after(List<Integer> writers, List<Integer> keepers) {
      return only.after(writers.getFirst(), keepers);
    }
  }

  /** The files of an output. */
  record Files(Sink.Spec sink) implements Destination {}
}
