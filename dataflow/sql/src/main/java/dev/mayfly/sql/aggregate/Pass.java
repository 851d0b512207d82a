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
import dev.mayfly.operators.percentile.Place;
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

  /** Breaks the ties of all arrays alike, so that their elements pair up by row. */
  private final List<Ordering> collected;

  /** The measures are those whose arrays must pair up, among any others. */
  Pass(Plan input, List<Expr> keys, List<SqlAggregate> measures) {
    this.collected =
        measures.stream()
            .filter(each -> each instanceof SqlAggregate.Concatenation && each.type().isNested())
            .map(each -> new Ordering(each.value(), Direction.ASCENDING))
            .distinct()
            .toList();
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
        instanceof
        SqlAggregate.Concatenation(Expr value, Type type, String separator, List<Ordering> order)) {
      Windows.Layout layout =
          type.isNested()
              ? windows.layout(
                  keys, order.stream().map(each -> byElement(each, value)).toList(), collected)
              : windows.layout(keys, order, List.of(new Ordering(value, Direction.ASCENDING)));
      int column = windows.column(Exprs.cast(value, type)).index();
      return add(
          Aggregation.of(
              MAX,
              windows.add(
                  layout,
                  new WindowCall.Concatenation(
                      WindowCall.Frame.WHOLE, column, type, separator, true))));
    }
    return add(((SqlAggregate.Plain) measure).aggregation());
  }

  /** With DISTINCT, the key is the array of one element, which would hide a null. */
  private static Ordering byElement(Ordering order, Expr array) {
    return order.key().equals(array)
        ? new Ordering(Scalars.apply("element_at", array, Exprs.literal(1)), order.direction())
        : order;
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
    List<Expr> fraction =
        List.of(Exprs.literal(percentile.fraction()), Exprs.literal(percentile.continuous()));
    List<Expr> place = Relations.concat(fraction, List.of(all));
    Expr low =
        first(
            percentile,
            Scalars.apply(">", reached, new Expr.Call(Place.BEFORE, place, Type.BIGINT)));
    if (!percentile.continuous()) {
      return low;
    }
    Expr high =
        first(
            percentile,
            Scalars.apply(">", reached, new Expr.Call(Place.AFTER, place, Type.BIGINT)));
    return new Expr.Call(
        Place.BETWEEN, Relations.concat(fraction, List.of(add(rows), low, high)), Type.DOUBLE);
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
