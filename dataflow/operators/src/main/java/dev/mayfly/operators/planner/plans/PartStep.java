package dev.mayfly.operators.planner.plans;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.aggregate.WeightedStates;
import dev.mayfly.operators.exchange.StoredSegment;
import dev.mayfly.operators.pipeline.Operator;
import java.io.Serializable;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Plan.Internal} does. These steps keep and reuse the parts of a materialized view.
 */
public sealed interface PartStep extends Serializable {
  static PartStep of(Plan.Internal plan) {
    return (PartStep) plan.step();
  }

  /** Roughly what it yields, given the same for its input. */
  default long bytes(long input) {
    return input;
  }

  /** Only adds to its stage's name. */
  record Note(String text) implements PartStep {}

  /** Runs an operator that adds a column to each row. */
  record AddColumn(Operator.Spec operator) implements PartStep {}

  /**
   * Yields its input's rows and those of the stored parts, and stores all that it yields. With a
   * grouping, those are the keys and the partial states of each part's groups.
   *
   * @param cut tells its segments from those of the plan's other such steps
   * @param column holds the number of a row's part. It is a grouping's last key.
   * @param by the columns whose hash chooses a row's bucket, as it did for the stored ones
   * @param wanted the numbers of the parts that count
   */
  record Keep(
      int cut,
      @Nullable Grouping grouping,
      int column,
      List<Integer> by,
      List<StoredSegment> stored,
      BitSet wanted)
      implements PartStep {
    @Override
    public long bytes(long input) {
      return (grouping == null ? input : input / 2)
          + stored.stream().mapToLong(each -> each.contents().heapBytes()).sum();
    }
  }

  /** Yields the keys and the aggregates of each group, from the states that its rows stand for. */
  record Finish(WeightedStates.Spec states) implements PartStep {
    @Override
    public long bytes(long input) {
      return states.grouping().keyTypes().isEmpty() ? 0 : input / 2;
    }
  }
}
