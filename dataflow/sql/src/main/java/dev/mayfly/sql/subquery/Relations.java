package dev.mayfly.sql.subquery;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Short ways to build plans. Joins have no keys here: the planner finds them in the condition. */
public final class Relations {
  private Relations() {}

  public static List<Expr> columns(Plan plan) {
    return Plans.identity(plan.schema().types());
  }

  /** What is below a plan's last projection, if it ends with one. */
  public static Plan source(Plan plan) {
    return plan instanceof Plan.Project project ? project.input() : plan;
  }

  /** A plan's columns, as expressions over its {@link #source}. */
  public static List<Expr> row(Plan plan) {
    return plan instanceof Plan.Project project ? project.exprs() : columns(plan);
  }

  /** The same expressions over the right side of a join whose left side has this many columns. */
  public static List<Expr> shift(List<Expr> exprs, int width) {
    return exprs.stream().map(each -> Plans.renumber(each, index -> index + width)).toList();
  }

  static List<Expr> inline(List<Expr> exprs, List<Expr> definitions) {
    return exprs.stream().map(each -> Exprs.inline(each, definitions)).toList();
  }

  public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  public static Plan project(Plan input, List<Expr> exprs) {
    return exprs.equals(columns(input))
        ? input
        : new Plan.Project(input, exprs, names(exprs.size()));
  }

  public static Plan filter(Plan input, List<Expr> conditions) {
    return conditions.isEmpty() ? input : new Plan.Filter(input, Exprs.and(conditions));
  }

  public static Plan join(Plan left, Plan right, Plan.JoinKind kind, List<Expr> conditions) {
    return new Plan.Join(
        left, right, kind, List.of(), Exprs.and(conditions), Plan.JoinStrategy.AUTO);
  }

  public static Plan aggregate(Plan input, List<Expr> keys, List<Aggregation> aggregations) {
    return new Plan.Aggregate(input, keys, aggregations, names(keys.size() + aggregations.size()));
  }

  public static Plan distinct(Plan input) {
    return aggregate(input, columns(input), List.of());
  }

  /**
   * Gives an origin to the windows of a plan with several uses, of which a guard may change some.
   */
  public static Plan withOrigins(Plan plan) {
    IdentityHashMap<Plan, Plan> changed = new IdentityHashMap<>();
    for (Plan step : Plans.steps(plan)) {
      if (step instanceof Plan.Window window && window.origin() == null) {
        changed.put(
            step,
            new Plan.Window(
                changed.getOrDefault(window.input(), window.input()),
                window.keys(),
                window.order(),
                window.ties(),
                window.calls(),
                new Plan.Origin()));
      } else if (Plans.inputs(step).stream().anyMatch(changed::containsKey)) {
        changed.put(step, Plans.mapInputs(step, input -> changed.getOrDefault(input, input)));
      }
    }
    return changed.getOrDefault(plan, plan);
  }

  /** Conditions that pair the expressions up, with null equal to null. */
  public static List<Expr> same(List<Expr> first, List<Expr> second) {
    return IntStream.range(0, first.size())
        .<Expr>mapToObj(
            index ->
                new Expr.Compare(Expr.Comparison.NOT_DISTINCT, first.get(index), second.get(index)))
        .toList();
  }

  private static List<String> names(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> "column" + number).toList();
  }
}
