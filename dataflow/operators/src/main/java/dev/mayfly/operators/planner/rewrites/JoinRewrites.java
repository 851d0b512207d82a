package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rewrites that depend on sizes: which side of a join is held in memory, and what is grouped first.
 */
public final class JoinRewrites {
  private final Sizes sizes;

  JoinRewrites(Sizes sizes) {
    this.sizes = sizes;
  }

  Plan apply(Plan original) {
    Plan plan = Plans.mapInputs(original, this::apply);
    if (plan instanceof Plan.Join join
        && join.kind() == Plan.JoinKind.INNER
        && join.strategy() != Plan.JoinStrategy.BROADCAST
        && sizes.bytes(join.right()) > 2 * sizes.bytes(join.left())) {
      return withSidesChanged(join);
    }
    return plan instanceof Plan.Aggregate aggregate ? groupFirst(aggregate) : plan;
  }

  /** The same rows and columns, from an inner join whose left side is this one's right. */
  public static Plan withSidesChanged(Plan.Join join) {
    return Plans.select(swap(join), swappedColumns(join));
  }

  /** An inner join with its sides changed. */
  public static Plan.Join swap(Plan.Join join) {
    List<Plan.JoinKey> keys =
        join.keys().stream()
            .map(key -> new Plan.JoinKey(key.right(), key.left(), key.nullSafe()))
            .toList();
    Expr condition = Plans.renumber(join.condition(), swappedColumns(join)::get);
    return new Plan.Join(join.right(), join.left(), join.kind(), keys, condition, join.strategy());
  }

  /** Where each column of a join is after a {@link #swap}. */
  public static List<Integer> swappedColumns(Plan.Join join) {
    int left = join.left().schema().size();
    int right = join.right().schema().size();
    return IntStream.range(0, left + right)
        .mapToObj(index -> index < left ? index + right : index - left)
        .toList();
  }

  private Plan groupFirst(Plan.Aggregate aggregate) {
    List<Expr> read =
        Plans.concat(
            aggregate.keys(),
            aggregate.aggregations().stream().map(Aggregation::argument).toList());
    if (aggregate.input() instanceof Plan.Project project
        && Exprs.inlinesCheaply(read, project.exprs())) {
      Plan.Aggregate inlined =
          new Plan.Aggregate(
              project.input(),
              aggregate.keys().stream().map(key -> Exprs.inline(key, project.exprs())).toList(),
              aggregate.aggregations().stream()
                  .map(each -> each.withArgument(Exprs.inline(each.argument(), project.exprs())))
                  .toList(),
              aggregate.names());
      Plan rewritten = groupFirst(inlined);
      return rewritten.equals(inlined) ? aggregate : rewritten;
    }
    return aggregate.input() instanceof Plan.Join join
            && sizes.isWorthGroupingFirst(join, EagerAggregation.crossesKeys(aggregate, join))
        ? EagerAggregation.rewrite(aggregate, join).orElse(aggregate)
        : aggregate;
  }
}
