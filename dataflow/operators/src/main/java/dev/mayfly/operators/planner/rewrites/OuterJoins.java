package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Selectivity;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Turns a left join around if its right side is a far larger table of columns. That table then
 * streams past the left rows, as in an inner join, and is never stored. A second scan, of its keys
 * alone, finds the left rows that have no match.
 */
public record OuterJoins(Sizes sizes, Costs costs, Predicate<Plan.Scan> isParquet) {
  private static final int FAR_LARGER = 8;

  /** A table of less than this part of a cheap exchange is stored sooner than it is read again. */
  private static final int SMALL_PARTS = 4;

  /** And so are the rows of a filter that keeps less than this part. */
  private static final double LEAST_KEPT = 0.25;

  Plan apply(Plan original) {
    Plan plan = Plans.mapInputs(original, this::apply);
    return plan instanceof Plan.Join join && isWorthTurning(join) ? turned(join) : plan;
  }

  private boolean isWorthTurning(Plan.Join join) {
    if (join.kind() != Plan.JoinKind.LEFT
        || join.strategy() != Plan.JoinStrategy.AUTO
        || join.keys().isEmpty()
        || !join.condition().equals(Exprs.TRUE)
        || sizes.keepsParts()
        || join.right().streamedScan().isEmpty()
        || sizes.bytes(join.right()) <= costs.guessedBytes() / SMALL_PARTS
        || sizes.bytes(join.right()) <= FAR_LARGER * sizes.bytes(join.left())
        || !isParquet.test(join.right().streamedScan().orElseThrow())) {
      return false;
    }
    // The keys of a filtered left side keep most right rows from being stored in any case.
    return sizes.estimate(join.right()).kept() >= LEAST_KEPT
        && sizes.estimate(join.left()).kept() > Selectivity.MOST_KEPT;
  }

  private static Plan turned(Plan.Join join) {
    Plan left =
        join.left().streamedScan().isPresent() || join.left() instanceof Plan.Shared
            ? join.left()
            : new Plan.Shared(join.left());
    Plan unmatched = as(Plan.JoinKind.ANTI, join, left);
    return new Plan.UnionAll(
        List.of(
            JoinRewrites.withSidesChanged(as(Plan.JoinKind.INNER, join, left)),
            new Plan.Project(unmatched, withNulls(join), Plans.names(join.schema()))));
  }

  private static Plan.Join as(Plan.JoinKind kind, Plan.Join join, Plan left) {
    return new Plan.Join(left, join.right(), kind, join.keys(), Exprs.TRUE, join.strategy());
  }

  /** A join's columns, from a left row alone. */
  public static List<Expr> withNulls(Plan.Join join) {
    List<Expr> columns = new ArrayList<>(Plans.identity(join.left().schema().types()));
    join.schema().types().stream()
        .skip(columns.size())
        .forEach(type -> columns.add(new Expr.Literal(null, type)));
    return columns;
  }
}
