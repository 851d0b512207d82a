package dev.mayfly.sql.translate;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.sql.calcite.Refusals;
import dev.mayfly.sql.scalar.Aggregates;
import dev.mayfly.sql.subquery.OuterColumns;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;

/**
 * Translates GROUP BY. The engine has no distinct aggregates, so those of each argument are
 * computed over that argument's distinct values, and the parts are joined on the keys.
 */
final class Groupings {
  private Groupings() {}

  static Plan translate(Aggregate node, Plan projected) {
    Plan input = Relations.source(projected);
    List<Expr> columns = Relations.row(projected);
    List<Expr> keys = node.getGroupSet().asList().stream().map(columns::get).toList();
    Map<Optional<Expr>, List<Aggregation>> parts = new LinkedHashMap<>();
    List<Map.Entry<Optional<Expr>, Integer>> places = new ArrayList<>();
    for (AggregateCall call : node.getAggCallList()) {

      Aggregation aggregation = aggregation(call, columns.get(call.getArgList().getFirst()));
      Optional<Expr> distinct =
          call.isDistinct() ? Optional.of(aggregation.argument()) : Optional.empty();
      List<Aggregation> part = parts.computeIfAbsent(distinct, _ -> new ArrayList<>());
      places.add(Map.entry(distinct, part.size()));
      part.add(aggregation);
    }
    Plan joined = null;
    Map<Optional<Expr>, Integer> starts = new HashMap<>();
    for (Map.Entry<Optional<Expr>, List<Aggregation>> entry : parts.entrySet()) {
      Plan part =
          entry.getKey().isEmpty()
              ? Relations.aggregate(input, keys, entry.getValue())
              : ofDistinct(input, keys, entry.getValue());
      starts.put(entry.getKey(), keys.size() + (joined == null ? 0 : joined.schema().size()));
      joined = joined == null ? part : joinOnKeys(joined, part, keys.size());
    }
    if (joined == null) {
      return Relations.aggregate(input, keys, List.of());
    }
    return Plans.select(
        joined,
        Relations.concat(
            IntStream.range(0, keys.size()).boxed().toList(),
            places.stream()
                .map(each -> Objects.requireNonNull(starts.get(each.getKey())) + each.getValue())
                .toList()));
  }

  private static Aggregation aggregation(AggregateCall call, Expr argument) {
    String name = call.getAggregation().getName();
    if (OuterColumns.anyIn(argument) && Exprs.columns(List.of(argument)).isEmpty()) {
      throw Refusals.at(
          call.getParserPosition(),
          "An aggregate of only the outer query's columns is not supported");
    }
    return Refusals.locating(
        call.getParserPosition(),
        "In " + name.toUpperCase(Locale.ROOT) + ": ",
        () -> Aggregates.apply(name, argument));
  }

  private static Plan ofDistinct(Plan input, List<Expr> keys, List<Aggregation> aggregations) {
    Plan values =
        Relations.aggregate(
            input, Relations.concat(keys, List.of(aggregations.getFirst().argument())), List.of());
    List<Expr> columns = Relations.columns(values);
    return Relations.aggregate(
        values,
        columns.subList(0, keys.size()),
        aggregations.stream().map(each -> each.withArgument(columns.getLast())).toList());
  }

  private static Plan joinOnKeys(Plan left, Plan right, int keyCount) {
    List<Expr> keys = Relations.columns(left).subList(0, keyCount);
    return Relations.join(
        left,
        right,
        Plan.JoinKind.INNER,
        Relations.same(keys, Relations.shift(keys, left.schema().size())));
  }
}
