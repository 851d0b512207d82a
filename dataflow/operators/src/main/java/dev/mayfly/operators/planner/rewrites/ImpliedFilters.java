package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Repeats a condition on one column where it can't change the result: on the other side of a join's
 * equality, and below a window that the column partitions. That shows which rows a statement
 * depends on.
 */
public final class ImpliedFilters {
  /** A condition crosses one join or window in each round. */
  private static final int ROUNDS = 3;

  private ImpliedFilters() {}

  public static Plan apply(Plan given) {
    Plan plan = given;
    for (int round = 0; round < ROUNDS; round++) {
      plan = Plans.byPieces(plan, piece -> repeat(FilterPushdown.apply(piece), List.of()));
    }
    return plan;
  }

  private static Plan repeat(Plan plan, List<Expr> above) {
    return switch (plan) {
      case Plan.Filter filter ->
          Plans.mapInputs(
              filter,
              input -> repeat(input, Plans.concat(above, Exprs.conjuncts(filter.condition()))));
      case Plan.Window window -> {
        List<Expr> onKeys =
            window.keys().stream().flatMap(key -> moved(about(key, above), key)).toList();
        yield Plans.mapInputs(window, input -> Plans.filter(repeat(input, List.of()), onKeys));
      }
      case Plan.Join join -> across(join);
      default -> Plans.mapInputs(plan, input -> repeat(input, List.of()));
    };
  }

  private static Plan across(Plan.Join join) {
    List<Expr> left = new ArrayList<>();
    List<Expr> right = new ArrayList<>();
    boolean dropsUnmatched =
        join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.SEMI;
    for (Pair equal : equalColumns(join)) {
      moved(known(join.left(), equal.left()), equal.right()).forEach(right::add);
      if (dropsUnmatched) {
        moved(known(join.right(), equal.right()), equal.left()).forEach(left::add);
      }
    }
    return new Plan.Join(
        Plans.filter(repeat(join.left(), List.of()), left),
        Plans.filter(repeat(join.right(), List.of()), right),
        join.kind(),
        join.keys(),
        join.condition(),
        join.strategy());
  }

  /** A column of each side of a join. */
  private record Pair(int left, int right) {}

  private static List<Pair> equalColumns(Plan.Join join) {
    int width = join.left().schema().size();
    List<Pair> pairs = new ArrayList<>();
    for (Plan.JoinKey key : join.keys()) {
      if (key.left() instanceof Expr.Column left && key.right() instanceof Expr.Column right) {
        pairs.add(new Pair(left.index(), right.index()));
      }
    }
    for (Expr condition : Exprs.conjuncts(join.condition())) {
      if (condition instanceof Expr.Compare(var kind, Expr.Column one, Expr.Column other)
          && (kind == Expr.Comparison.EQUAL || kind == Expr.Comparison.NOT_DISTINCT)
          && one.type().equals(other.type())
          && (one.index() < width) != (other.index() < width)) {
        pairs.add(
            new Pair(
                Math.min(one.index(), other.index()),
                Math.max(one.index(), other.index()) - width));
      }
    }
    return pairs;
  }

  /** Conditions that one column meets in all of a plan's rows, as if it were the first. */
  private static Stream<Expr> known(Plan plan, int column) {
    return switch (plan) {
      case Plan.Filter filter ->
          Stream.concat(
              about(column, Exprs.conjuncts(filter.condition())), known(filter.input(), column));
      case Plan.Project project when project.exprs().get(column) instanceof Expr.Column same ->
          known(project.input(), same.index());
      case Plan.Aggregate groups
          when column < groups.keys().size()
              && groups.keys().get(column) instanceof Expr.Column same ->
          known(groups.input(), same.index());
      case Plan.Window window when column < window.input().schema().size() ->
          known(window.input(), column);
      case Plan.Sort sort -> known(sort.input(), column);
      case Plan.Join join when column < join.left().schema().size() -> known(join.left(), column);
      case Plan.Join join when join.kind() == Plan.JoinKind.INNER ->
          known(join.right(), column - join.left().schema().size());
      default -> Stream.of();
    };
  }

  /** Those that read only one column, as if it were the first, and treat its equal values alike. */
  private static Stream<Expr> about(int column, List<Expr> conditions) {
    return conditions.stream()
        .filter(each -> Plans.readsOnly(each, column, column + 1))
        .filter(each -> Plans.cannotFail(each) && !readsSeveralForms(each))
        .map(each -> Plans.renumber(each, _ -> 0));
  }

  private static boolean readsSeveralForms(Expr expr) {
    return switch (expr) {
      case Expr.Compare(_, Expr.Column _, Expr.Literal _) -> false;
      case Expr.Column column -> Canonical.hasSeveralForms(column.type());
      default -> Exprs.children(expr).stream().anyMatch(ImpliedFilters::readsSeveralForms);
    };
  }

  private static Stream<Expr> moved(Stream<Expr> conditions, int column) {
    return conditions.distinct().map(each -> Plans.renumber(each, _ -> column));
  }
}
