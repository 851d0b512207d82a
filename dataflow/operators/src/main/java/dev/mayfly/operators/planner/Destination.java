package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.planner.plans.Plans;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Where a plan's rows go. It travels to every round of planning. */
public interface Destination extends Serializable {
  /** Takes the plan's columns, and after them any that the {@link #arrangement} adds. */
  Sink.Spec sink();

  /** How rows must reach the sink, if that matters. */
  default Optional<Arrangement> arrangement() {
    return Optional.empty();
  }

  /**
   * Divides the work among several sinks, if one is not enough. No rewrite follows, and a step that
   * the branches share is computed once.
   *
   * @param rows the plan, as it has been rewritten
   */
  default List<Branch> branches(Plan rows) {
    return List.of(new Branch(rows, this));
  }

  /** Rows that are made from a plan's, and whose sink and arrangement they get. */
  record Branch(Plan rows, Destination to) {}

  /** What follows its sinks, if it is a job's only destination. */
  default LastStage last() {
    return new OwnLastStage(this);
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
   * @param summarizes whether the keying leaves a few rows for each key, which one task must get
   */
  record Arrangement(
      Operator.Spec keying,
      List<Type> types,
      List<Integer> keys,
      List<SortKey> order,
      boolean summarizes) {
    public Arrangement(
        Operator.Spec keying, List<Type> types, List<Integer> keys, List<SortKey> order) {
      this(keying, types, keys, order, false);
    }

    /**
     * Whether the sink only needs each key's rows together. After the keys, the order then has just
     * the last column, which keeps neighbours together.
     */
    boolean onlyGathers() {
      return !summarizes
          && !keys.isEmpty()
          && order.stream()
              .map(SortKey::column)
              .toList()
              .equals(Plans.concat(keys, List.of(types.size() - 1)));
    }
  }

  /** What follows the sinks of all a job's destinations. */
  interface LastStage extends Serializable {
    /** What makes the stages that it needs beside the sinks. They start first, and are keepers. */
    default List<Supplier<TaskGraph.Stage>> beside() {
      return List.of();
    }

    /** As {@link Destination#after}, with the stage of each branch of each. */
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
