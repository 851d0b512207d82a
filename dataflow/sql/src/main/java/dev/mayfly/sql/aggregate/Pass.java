package dev.mayfly.sql.aggregate;

import static dev.mayfly.api.plan.Aggregation.Function.MAX;
import static dev.mayfly.api.plan.Aggregation.Function.MIN;
import static dev.mayfly.api.plan.Aggregation.Function.SUM;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One grouping of an input, to which measures are added. Those that need a group's values in order
 * go through a window first, so a group of any size spills.
 */
final class Pass {
  private final Plan input;
  private final List<Expr> keys;
  private final Windows windows = new Windows();
  private final List<Aggregation> aggregations = new ArrayList<>();

  Pass(Plan input, List<Expr> keys) {
    this.input = input;
    this.keys = keys;
  }

  /** Returns the aggregate's column in the grouped rows. */
  Expr add(Aggregation aggregation) {
    if (!aggregations.contains(aggregation)) {
      aggregations.add(aggregation);
    }
    return new Expr.Column(keys.size() + aggregations.indexOf(aggregation), aggregation.type());
  }

  /** Adds a plain measure or a concatenation. */
  Expr add(SqlAggregate measure) {
    if (measure
        instanceof SqlAggregate.Concatenation(Expr value, String separator, List<Ordering> order)) {
      Windows.Layout layout =
          windows.layout(keys, order, List.of(new Ordering(value, Direction.ASCENDING)));
      int column = windows.column(Exprs.cast(value, Type.VARCHAR)).index();
      return add(
          Aggregation.of(
              MAX,
              windows.add(
                  layout,
                  new WindowCall.Concatenation(WindowCall.Frame.WHOLE, column, separator, true))));
    }
    return add(((SqlAggregate.Plain) measure).aggregation());
  }

  /** Adds a percentile of values that each stand for a number of rows. */
  Expr add(SqlAggregate.Percentile percentile, Expr weight) {
    Expr value = percentile.value();
    Windows.Layout layout =
        windows.layout(
            keys,
            List.of(new Ordering(value, new Direction(percentile.descending(), false))),
            List.of());
    Aggregation rows = Aggregation.of(SUM, weight);
    Expr reached =
        windows.aggregate(
            layout, new WindowCall.Frame(WindowCall.Edge.FIRST, new WindowCall.Rows(1)), rows);
    Expr all = windows.aggregate(layout, WindowCall.Frame.WHOLE, rows);
    if (!percentile.continuous()) {
      return first(
          percentile, Scalars.apply(">=", reached, Scalars.apply("*", percentile.fraction(), all)));
    }
    Expr place =
        Scalars.apply("*", percentile.fraction(), Scalars.apply("-", all, Exprs.literal(1)));
    Expr below = Scalars.apply("floor", place);
    Expr low = first(percentile, Scalars.apply(">", reached, below));
    Expr high = first(percentile, Scalars.apply(">", reached, Scalars.apply("ceil", place)));
    Expr part = add(Aggregation.of(MAX, Scalars.apply("-", place, below)));
    return new Expr.Call("interpolate", List.of(low, high, part), Type.DOUBLE);
  }

  private Expr first(SqlAggregate.Percentile percentile, Expr condition) {
    return add(
        Aggregation.of(
            percentile.descending() ? MAX : MIN, Copies.onlyIf(condition, percentile.value())));
  }

  /** Yields the keys, and then these expressions of what {@link #add} returned. */
  Plan yielding(List<Expr> results) {
    Plan grouped =
        windows.isEmpty() ? Relations.aggregate(input, keys, aggregations) : afterWindows();
    return Relations.project(
        grouped, Relations.concat(Relations.columns(grouped).subList(0, keys.size()), results));
  }

  private Plan afterWindows() {
    Plan rows =
        windows.project(
            input,
            Relations.concat(keys, aggregations.stream().map(Aggregation::argument).toList()));
    List<Expr> columns = Relations.columns(rows);
    return Relations.aggregate(
        rows,
        columns.subList(0, keys.size()),
        IntStream.range(0, aggregations.size())
            .mapToObj(
                index -> aggregations.get(index).withArgument(columns.get(keys.size() + index)))
            .toList());
  }
}
