package dev.mayfly.operators.reuse;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.aggregate.StateResult;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * The keys and aggregates by which a table's rows are grouped below the joins. Its rows have the
 * keys, the part's number, the states, and the results of some states. Until those are all known,
 * it hands out columns with negative numbers.
 */
final class InnerGrouping {
  private final List<Expr> keys = new ArrayList<>();
  private final List<Aggregation> aggregations = new ArrayList<>();
  private final List<Aggregation> results = new ArrayList<>();

  /** Where each column that was handed out is in the end. */
  private final List<IntSupplier> places = new ArrayList<>();

  List<Expr> keys() {
    return keys;
  }

  List<Aggregation> aggregations() {
    return aggregations;
  }

  Expr key(Expr value) {
    int index = indexOrAdd(keys, value);
    return column(() -> index, value.type());
  }

  /** The columns of an aggregate's partial state. */
  List<Expr> state(Aggregation.Function function, Expr argument) {
    return state(Aggregation.of(function, argument));
  }

  List<Expr> state(Aggregation aggregation) {
    int index = indexOrAdd(aggregations, aggregation);
    List<Type> types = stateTypes(List.of(aggregation));
    return IntStream.range(0, types.size())
        .mapToObj(at -> column(() -> startOfState(index) + at, types.get(at)))
        .toList();
  }

  Expr extreme(Aggregation.Function function, Expr argument) {
    Aggregation aggregation = Aggregation.of(function, argument);
    var _ = state(aggregation);
    int index = indexOrAdd(results, aggregation);
    return column(() -> startOfState(aggregations.size()) + index, aggregation.type());
  }

  private static <T> int indexOrAdd(List<T> list, T item) {
    if (!list.contains(item)) {
      list.add(item);
    }
    return list.indexOf(item);
  }

  private Expr column(IntSupplier place, Type type) {
    places.add(place);
    return new Expr.Column(-places.size(), type);
  }

  /** The true number of a column that it has handed out. */
  int placeOf(int negative) {
    return places.get(-negative - 1).getAsInt();
  }

  private int startOfState(int aggregation) {
    return keys.size() + 1 + stateTypes(aggregations.subList(0, aggregation)).size();
  }

  private static List<Type> stateTypes(List<Aggregation> aggregations) {
    return new Grouping(List.of(), aggregations, false).stateTypes();
  }

  Grouping grouping() {
    List<Type> types = keys.stream().map(Expr::type).toList();
    return new Grouping(
        Plans.concat(types, List.of(Type.INTEGER)), List.copyOf(aggregations), false);
  }

  /** The grouping's input, from rows whose last column is their part's number. */
  Plan inputFrom(Plan numbered) {
    List<Expr> exprs = new ArrayList<>(keys);
    exprs.add(Exprs.column(numbered.schema(), numbered.schema().size() - 1));
    aggregations.forEach(each -> exprs.add(each.argument()));
    return Steps.project(numbered, exprs);
  }

  /** Adds the results to the grouped rows. */
  Plan withResults(Plan states) {
    Plan plan = states;
    for (Aggregation result : results) {
      int state = aggregations.indexOf(result);
      plan =
          Steps.addColumn(plan, new StateResult.Spec(result, startOfState(state)), result.type());
    }
    return plan;
  }
}
