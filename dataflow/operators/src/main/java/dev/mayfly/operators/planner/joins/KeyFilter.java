package dev.mayfly.operators.planner.joins;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import java.util.Optional;

/**
 * Ties a column of a step to a column of a join's side that has been stored. Passed down the plan,
 * it says that rows with any other value, or with null, can't reach the result. Passed up, it says
 * that the step has no other value but null.
 *
 * @param stored the column of the side
 * @param column that of the step
 */
record KeyFilter(StoredSide side, int stored, int column, Distance distance) {
  /** What lies between a step and the join that would drop its rows. */
  enum Distance {
    /** Only steps of its stage, so the join filters the scan by itself. */
    NOTHING,
    AN_EXCHANGE,
    /** A step that must get all rows of a key or none, lest it compute from a part of them. */
    A_GROUPING
  }

  KeyFilter on(int other) {
    return new KeyFilter(side, stored, other, distance);
  }

  KeyFilter across(Distance step) {
    return step.compareTo(distance) > 0 ? new KeyFilter(side, stored, column, step) : this;
  }

  boolean saysTheSameAs(KeyFilter other) {
    return side.equals(other.side) && stored == other.stored && column == other.column;
  }

  /** As each input of a step that is no join sees it, if it can pass that step. */
  Optional<KeyFilter> below(Plan step) {
    return switch (step) {
      case Plan.Filter _ -> Optional.of(this);
      case Plan.Project project -> onColumn(project.exprs().get(column));
      case Plan.Aggregate groups when column < groups.keys().size() ->
          across(Distance.A_GROUPING).onColumn(groups.keys().get(column));
      case Plan.Window window when window.keys().contains(column) ->
          Optional.of(across(Distance.A_GROUPING));
      // Each branch decides for itself whether to filter.
      case Plan.UnionAll _ when distance != Distance.A_GROUPING ->
          Optional.of(across(Distance.AN_EXCHANGE));
      default -> Optional.empty();
    };
  }

  /** On an expression, if that is a column whose equal values are stored alike. */
  Optional<KeyFilter> onColumn(Expr expr) {
    return expr instanceof Expr.Column plain
            && !plain.type().isFloating()
            && !plain.type().isNested()
        ? Optional.of(on(plain.index()))
        : Optional.empty();
  }
}
