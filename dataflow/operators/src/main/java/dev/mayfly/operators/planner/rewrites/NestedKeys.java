package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.nested.Forms;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes steps order and group nested keys by their {@link Canonical} form, while the rows keep the
 * form that they came with.
 */
public final class NestedKeys {
  private final Plan input;
  private final List<Expr> columns;

  private NestedKeys(Plan input) {
    this.input = input;
    this.columns = new ArrayList<>(Plans.identity(input.schema().types()));
  }

  public static Plan apply(Plan plan) {
    return Plans.rewriteSteps(plan, NestedKeys::rewrite);
  }

  /** Returns null for a step that can stay. */
  private static @Nullable Plan rewrite(Plan step) {
    return switch (step) {
      case Plan.Aggregate groups
          when groups.aggregations().stream().anyMatch(NestedKeys::ordersForms) ->
          extremes(groups);
      case Plan.Aggregate groups -> aggregate(groups);
      case Plan.Sort sort -> new NestedKeys(sort.input()).sort(sort);
      case Plan.Window window -> new NestedKeys(window.input()).window(window);

      default -> null;
    };
  }

  private static boolean ordersForms(Aggregation measure) {
    return (measure.function() == Aggregation.Function.MIN
            || measure.function() == Aggregation.Function.MAX)
        && Canonical.isNeededBy(measure.type());
  }

  /** An extreme is chosen by its canonical form, and shown as its row has it. */
  private static Plan extremes(Plan.Aggregate groups) {
    List<Aggregation> measures = new ArrayList<>(groups.aggregations());
    List<Expr> shown = new ArrayList<>(Plans.identity(groups.schema().types()));
    for (int at = 0; at < measures.size(); at++) {
      Aggregation measure = measures.get(at);
      if (ordersForms(measure)) {
        Expr pair = Forms.pair(measure.argument(), measure.argument());
        int column = groups.keys().size() + at;
        measures.set(at, Aggregation.of(measure.function(), pair));
        shown.set(column, Forms.valueIn(new Expr.Column(column, pair.type()), measure.type()));
      }
    }
    var ofPairs = new Plan.Aggregate(groups.input(), groups.keys(), measures, groups.names());
    return new Plan.Project(
        Objects.requireNonNullElse(aggregate(ofPairs), ofPairs), shown, groups.names());
  }

  /** A nested key of several forms is shown as one of its group's rows has it. */
  private static @Nullable Plan aggregate(Plan.Aggregate groups) {
    List<Aggregation> measures = new ArrayList<>(groups.aggregations());
    measures.replaceAll(
        each ->
            each.function() == Aggregation.Function.APPROX_COUNT_DISTINCT
                ? each.withArgument(Canonical.of(each.argument()))
                : each);
    List<Expr> keys = groups.keys().stream().map(Canonical::of).toList();
    if (keys.equals(groups.keys()) && measures.equals(groups.aggregations())) {
      return null;
    }
    return ShownKeys.of(
        new Plan.Aggregate(groups.input(), keys, measures, groups.names()),
        groups.keys(),
        Canonical::isNeededBy,
        Aggregation.Function.MIN);
  }

  private @Nullable Plan sort(Plan.Sort sort) {
    int width = columns.size();
    List<SortKey> keys = added(sort.keys());
    return columns.size() == width
        ? null
        : withoutAdded(new Plan.Sort(widened(), keys, sort.offset(), sort.limit()), width);
  }

  private @Nullable Plan window(Plan.Window window) {
    int width = columns.size();
    List<Integer> keys = window.keys().stream().map(this::added).toList();
    List<SortKey> order = added(window.order());
    List<SortKey> ties = added(window.ties());
    return columns.size() == width
        ? null
        : withoutAdded(
            new Plan.Window(widened(), keys, order, ties, window.calls(), window.origin()), width);
  }

  private List<SortKey> added(List<SortKey> keys) {
    return keys.stream().map(key -> key.breaksTies() ? key : key.of(added(key.column()))).toList();
  }

  /** The column that has the canonical form of this one. */
  private int added(int column) {
    if (!Canonical.isNeededBy(columns.get(column).type())) {
      return column;
    }
    columns.add(Canonical.of(columns.get(column)));
    return columns.size() - 1;
  }

  private Plan widened() {
    List<String> names = Plans.names(input.schema());
    return new Plan.Project(
        input,
        columns,
        Plans.concat(names, Collections.nCopies(columns.size() - names.size(), "key")));
  }

  private Plan withoutAdded(Plan plan, int width) {
    return Plans.select(
        plan,
        IntStream.range(0, plan.schema().size())
            .filter(column -> column < width || column >= columns.size())
            .boxed()
            .toList());
  }
}
