package dev.mayfly.statements.plan;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Traces a query's columns back to constants. NULL, and a constant in quotes, count as text in a
 * plan, although they have no type until they meet one.
 */
final class Constants {
  private record Origin(Plan step, int column) {}

  private Constants() {}

  /** What the first column of a plan is computed as, through its last projections. */
  static Expr onlyValue(Plan plan) {
    Expr value = Exprs.column(plan.schema(), 0);
    for (Plan step = plan; step instanceof Plan.Project project; step = project.input()) {
      value = Exprs.inline(value, project.exprs());
    }
    return value;
  }

  /** Whether each value of a column is known to be null, or a constant that passes a test. */
  static boolean allMatch(Plan plan, int column, Predicate<Object> test) {
    IdentityHashMap<Plan, Set<Integer>> seen = new IdentityHashMap<>();
    Deque<Origin> rest = new ArrayDeque<>(List.of(new Origin(plan, column)));
    while (!rest.isEmpty()) {
      Origin next = rest.pop();
      if (seen.computeIfAbsent(next.step(), _ -> new HashSet<>()).add(next.column())
          && !trace(next.step(), next.column(), value -> value == null || test.test(value), rest)) {
        return false;
      }
    }
    return true;
  }

  /** Checks a step's own values, and adds the columns that it passes on to those still to check. */
  private static boolean trace(
      Plan step, int column, Predicate<@Nullable Object> test, Deque<Origin> rest) {
    return switch (step) {
      case Plan.Values values -> values.rows().stream().allMatch(row -> test.test(row.get(column)));
      case Plan.Project project -> trace(project.exprs().get(column), project.input(), test, rest);
      case Plan.Aggregate groups when column < groups.keys().size() ->
          trace(groups.keys().get(column), groups.input(), test, rest);
      case Plan.Join join when column >= join.left().schema().size() ->
          rest.add(new Origin(join.right(), column - join.left().schema().size()));
      case Plan.Join join -> rest.add(new Origin(join.left(), column));
      case Plan.Window window when column < window.input().schema().size() ->
          rest.add(new Origin(window.input(), column));
      case Plan.Filter _, Plan.Sort _, Plan.UnionAll _ ->
          rest.addAll(Plans.inputs(step).stream().map(input -> new Origin(input, column)).toList());
      default -> false;
    };
  }

  private static boolean trace(
      Expr value, Plan input, Predicate<@Nullable Object> test, Deque<Origin> rest) {
    return switch (value) {
      case Expr.Literal constant -> test.test(constant.value());
      case Expr.Column column -> rest.add(new Origin(input, column.index()));
      case Expr.Case choice ->
          trace(choice.then(), input, test, rest) && trace(choice.otherwise(), input, test, rest);
      default -> false;
    };
  }
}
