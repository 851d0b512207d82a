package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Has a group show a key in the form that one of its rows has, and not in the one that is hashed.
 * That costs an aggregate for each such key.
 */
final class ShownKeys {
  private ShownKeys() {}

  /** Has each zero in a key keep its sign, if all rows of the group have the same. */
  static Plan withSignedZeros(Plan plan) {
    return Plans.byPieces(plan, ShownKeys::withSigns);
  }

  private static Plan withSigns(Plan plan) {
    Plan step = Plans.mapInputs(plan, ShownKeys::withSigns);
    return step instanceof Plan.Aggregate groups
            && groups.keys().stream().map(Expr::type).anyMatch(Type::isFloating)
        ? of(groups, groups.keys(), Type::isFloating, Aggregation.Function.MAX)
        : step;
  }

  /**
   * Replaces the keys of some types by an extreme of their forms.
   *
   * @param forms each key as the rows have it
   */
  static Plan of(
      Plan.Aggregate groups,
      List<Expr> forms,
      Predicate<Type> which,
      Aggregation.Function extreme) {
    List<Aggregation> measures = new ArrayList<>(groups.aggregations());
    List<String> names = new ArrayList<>(groups.names());
    List<Expr> shown = new ArrayList<>(Plans.identity(groups.schema().types()));
    for (int at = 0; at < forms.size(); at++) {
      Expr form = forms.get(at);
      if (which.test(form.type())) {
        shown.set(at, new Expr.Column(names.size(), form.type()));
        names.add(names.get(at));
        measures.add(Aggregation.of(extreme, form));
      }
    }
    return new Plan.Project(
        new Plan.Aggregate(groups.input(), groups.keys(), measures, names), shown, groups.names());
  }
}
