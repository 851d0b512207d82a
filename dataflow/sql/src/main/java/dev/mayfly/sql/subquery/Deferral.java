package dev.mayfly.sql.subquery;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Scalars;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Computes what may not be needed without failing, and leaves the failure to whoever needs it. */
record Deferral(OuterColumns outer) {
  /** A value, or null where it fails. */
  Expr orNull(Expr value) {
    return outer.mayFail(value)
        ? new Expr.Call(Attempts.OR_NULL, List.of(value), value.type())
        : value;
  }

  /** A condition that also keeps the rows on which it fails. */
  Expr orFails(Expr condition) {
    return outer.mayFail(condition)
        ? Scalars.apply("coalesce", orNull(Scalars.apply("is true", condition)), Exprs.TRUE)
        : condition;
  }

  /**
   * Rewrites an aggregate with no keys, so that only a last projection can fail. That takes no more
   * stages, but works only if nothing can fail below its filters and projections.
   */
  Optional<Plan> ofAggregate(Plan subquery) {
    if (!(subquery instanceof Plan.Aggregate aggregate)) {
      return Optional.empty();
    }
    Plan rows = aggregate.input();
    List<Expr> conditions = List.of();
    List<Expr> arguments = OuterColumns.inputsOf(aggregate);
    while (outer.mayFail(rows)) {
      if (rows instanceof Plan.Filter filter) {
        conditions = Relations.concat(Exprs.conjuncts(filter.condition()), conditions);
        rows = filter.input();
      } else if (rows instanceof Plan.Project project
          && Exprs.inlinesCheaply(Relations.concat(conditions, arguments), project.exprs())) {
        conditions = Relations.inline(/* exprs= */ conditions, project.exprs());
        arguments = Relations.inline(arguments, project.exprs());
        rows = project.input();
      } else {
        return Optional.empty();
      }
    }
    return conditions.stream().anyMatch(this::isAKeyThatMayFail)
        ? Optional.empty()
        : Optional.of(withFailure(aggregate, rows, conditions, arguments));
  }

  /** Without its equality, a join would compare every pair of rows. */
  private boolean isAKeyThatMayFail(Expr condition) {
    return outer.mayFail(condition)
        && condition instanceof Expr.Compare compare
        && (compare.comparison() == Expr.Comparison.EQUAL
            || compare.comparison() == Expr.Comparison.NOT_DISTINCT)
        && Exprs.children(compare).stream().noneMatch(Expr.Literal.class::isInstance);
  }

  private Plan withFailure(
      Plan.Aggregate aggregate, Plan rows, List<Expr> conditions, List<Expr> arguments) {
    List<Expr> failures =
        Relations.concat(conditions, arguments).stream()
            .filter(outer::mayFail)
            .<Expr>map(each -> new Expr.Call(Attempts.FAILURE, List.of(each), Type.VARCHAR))
            .toList();
    List<Aggregation> all = new ArrayList<>();
    for (Aggregation each : aggregate.aggregations()) {
      all.add(each.withArgument(orNull(arguments.get(all.size()))));
    }
    all.add(
        Aggregation.of(
            Aggregation.Function.MIN,
            Scalars.apply("coalesce", Relations.concat(failures, List.of(Coercion.NULL)))));
    Plan found =
        Relations.aggregate(
            Relations.filter(rows, conditions.stream().map(this::orFails).toList()),
            List.of(),
            all);
    Expr failure = Relations.columns(found).getLast();
    return Relations.project(
        found,
        Relations.columns(aggregate).stream().map(each -> Attempts.unless(failure, each)).toList());
  }
}
