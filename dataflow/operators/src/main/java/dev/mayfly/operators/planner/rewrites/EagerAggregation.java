package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Groups a join's left side before the join, by the join's keys and the group's. The join then sees
 * one row for each group, a hot key stops being hot, and the right side need not be broadcast.
 *
 * <p>It applies only where the result is the same to the last digit: to counts, extremes and exact
 * sums of left values, and to exact sums of a left value times a right one.
 */
final class EagerAggregation {
  /** A sum with this many digits to spare has room for ten billion of the largest values. */
  private static final int SPARE_DIGITS = 10;

  private final int leftWidth;
  private final List<Expr> innerKeys = new ArrayList<>();
  private final List<Aggregation> innerAggregations = new ArrayList<>();

  private EagerAggregation(int leftWidth) {
    this.leftWidth = leftWidth;
  }

  static Optional<Plan> rewrite(Plan.Aggregate aggregate, Plan.Join join) {
    if (aggregate.keys().isEmpty()
        || join.keys().isEmpty()
        || !join.condition().equals(Exprs.TRUE)) {
      return Optional.empty();
    }
    return new EagerAggregation(join.left().schema().size()).tryRewrite(aggregate, join);
  }

  /**
   * Whether grouping first has a group for each pair of two unrelated keys, where neither the join
   * nor the result does. That is often nearly a group for each row.
   */
  static boolean crossesKeys(Plan.Aggregate aggregate, Plan.Join join) {
    int leftWidth = join.left().schema().size();
    List<Expr> joinKeys = join.keys().stream().map(Plan.JoinKey::left).toList();
    List<Expr> groupKeys =
        aggregate.keys().stream().filter(key -> Plans.readsOnly(key, 0, leftWidth)).toList();
    return !joinKeys.containsAll(groupKeys) && !groupKeys.containsAll(joinKeys);
  }

  private Optional<Plan> tryRewrite(Plan.Aggregate aggregate, Plan.Join join) {
    List<Plan.JoinKey> joinKeys =
        join.keys().stream()
            .map(key -> new Plan.JoinKey(innerKey(key.left()), key.right(), key.nullSafe()))
            .toList();
    List<Expr> keys = new ArrayList<>();
    for (Expr key : aggregate.keys()) {
      if (!isLeft(key) && !isRight(key)) {
        return Optional.empty();
      }
      keys.add(isLeft(key) ? innerKey(key) : markRight(key));
    }
    List<Aggregation> aggregations = new ArrayList<>();
    for (Aggregation aggregation : aggregate.aggregations()) {
      Aggregation outer = split(aggregation);
      if (outer == null) {
        return Optional.empty();
      }
      aggregations.add(outer);
    }
    int width = innerKeys.size() + innerAggregations.size();
    IntUnaryOperator placeRight = index -> index < 0 ? width + ~index : index;
    Plan inner =
        new Plan.Aggregate(
            join.left(), innerKeys, innerAggregations, Collections.nCopies(width, "partial"));
    return Optional.of(
        new Plan.Aggregate(
            new Plan.Join(
                inner,
                join.right(),
                join.kind(),
                joinKeys,
                Exprs.TRUE,
                Plan.JoinStrategy.PARTITIONED),
            keys.stream().map(key -> Plans.renumber(key, placeRight)).toList(),
            aggregations.stream()
                .map(each -> each.withArgument(Plans.renumber(each.argument(), placeRight)))
                .toList(),
            aggregate.names()));
  }

  /** Adds what is needed below the join, and returns what remains above it; null if it cannot. */
  private @Nullable Aggregation split(Aggregation aggregation) {
    Expr argument = aggregation.argument();
    return switch (aggregation.function()) {
      case COUNT ->
          isLeft(argument)
              ? new Aggregation(Aggregation.Function.SUM, inner(aggregation), Type.BIGINT)
              : null;
      case MIN, MAX -> isLeft(argument) ? aggregation.withArgument(inner(aggregation)) : null;
      case SUM -> splitSum(aggregation);
      default -> null;
    };
  }

  private @Nullable Aggregation splitSum(Aggregation sum) {
    Type type = sum.argument().type();
    if (!type.isExact() || type.wholeDigits() + type.scale() + SPARE_DIGITS > Type.MAX_PRECISION) {
      return null;
    }
    if (isLeft(sum.argument())) {
      return sum.withArgument(innerSum(sum.argument()));
    }
    if (sum.argument() instanceof Expr.Arithmetic product
        && product.operator() == Expr.Operator.MULTIPLY
        && Plans.isWideEnough(product)) {
      Expr left = isLeft(product.left()) ? product.left() : product.right();
      Expr right = isLeft(product.left()) ? product.right() : product.left();
      if (isLeft(left) && isRight(right)) {
        return sum.withArgument(
            new Expr.Arithmetic(
                Expr.Operator.MULTIPLY, innerSum(left), markRight(right), widest(type)));
      }
    }
    return null;
  }

  /** Below the join an expression also sees rows with no match, so it must not be able to fail. */
  private boolean isLeft(Expr expr) {
    return Plans.readsOnly(expr, 0, leftWidth) && Plans.cannotFail(expr);
  }

  private boolean isRight(Expr expr) {
    return Plans.readsOnly(expr, leftWidth, Integer.MAX_VALUE);
  }

  /** Right columns get negative numbers until the width of the grouped left side is known. */
  private Expr markRight(Expr expr) {
    return Plans.renumber(expr, index -> ~(index - leftWidth));
  }

  private Expr innerKey(Expr key) {
    if (!innerKeys.contains(key)) {
      innerKeys.add(key);
    }
    return new Expr.Column(innerKeys.indexOf(key), key.type());
  }

  private Expr innerSum(Expr argument) {
    return inner(new Aggregation(Aggregation.Function.SUM, argument, widest(argument.type())));
  }

  private Expr inner(Aggregation aggregation) {
    if (!innerAggregations.contains(aggregation)) {
      innerAggregations.add(aggregation);
    }
    return new Expr.Column(
        innerKeys.size() + innerAggregations.indexOf(aggregation), aggregation.type());
  }

  private static Type widest(Type type) {
    return Type.decimal(Type.MAX_PRECISION, type.scale());
  }
}
