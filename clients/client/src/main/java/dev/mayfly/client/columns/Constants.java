package dev.mayfly.client.columns;

import static java.util.stream.Collectors.toSet;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.protocol.ColumnRecords;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The values that a plan writes in every row of a column, and those by which it picks rows. */
final class Constants {
  private Constants() {}

  /** By the column's index. */
  static Map<Integer, String> written(Plan plan) {
    IdentityHashMap<Plan, Map<Integer, String>> done = new IdentityHashMap<>();
    for (Plan step : Plans.steps(plan)) {
      done.put(step, written(step, input -> Objects.requireNonNull(done.get(input))));
    }
    return Objects.requireNonNull(done.get(plan));
  }

  private static Map<Integer, String> written(Plan step, Function<Plan, Map<Integer, String>> of) {
    return switch (step) {
      case Plan.Project project -> values(project.exprs(), of.apply(project.input()));
      case Plan.Aggregate group -> values(group.keys(), of.apply(group.input()));
      case Plan.Shared shared -> of.apply(shared.input());
      case Plan.Filter _, Plan.Sort _, Plan.Window _, Plan.Join _ ->
          of.apply(Plans.inputs(step).getFirst());
      case Plan.UnionAll union -> common(union.inputs().stream().map(of).toList());
      case Plan.Values values -> common(values.rows().stream().map(Constants::values).toList());
      default -> Map.of();
    };
  }

  private static Map<Integer, String> common(List<Map<Integer, String>> parts) {
    Map<Integer, String> common = new HashMap<>(parts.isEmpty() ? Map.of() : parts.getFirst());
    parts.forEach(part -> common.entrySet().retainAll(part.entrySet()));
    return common;
  }

  private static Map<Integer, String> values(Row row) {
    return byIndex(row.size(), at -> Optional.ofNullable(row.get(at)).map(Object::toString));
  }

  private static Map<Integer, String> values(List<Expr> exprs, Map<Integer, String> inputs) {
    return byIndex(exprs.size(), at -> value(exprs.get(at), inputs));
  }

  private static Map<Integer, String> byIndex(int size, IntFunction<Optional<String>> valueAt) {
    Map<Integer, String> values = new HashMap<>();
    IntStream.range(0, size).forEach(at -> valueAt.apply(at).ifPresent(its -> values.put(at, its)));
    return values;
  }

  private static Optional<String> value(Expr expr, Map<Integer, String> inputs) {
    if (unwidened(expr) instanceof Expr.Column column) {
      return Optional.ofNullable(inputs.get(column.index()));
    }
    if (!isFixed(expr)) {
      return Optional.empty();
    }
    Batch row = new Batch(List.of());
    row.setSize(1);
    try {
      return Optional.ofNullable(Evaluator.of(expr).evaluate(row).get(0)).map(Object::toString);
    } catch (ArithmeticException | IllegalArgumentException _) {
      // The job will fail on it, if a row gets that far.
      return Optional.empty();
    }
  }

  /** A call may be random. */
  private static boolean isFixed(Expr expr) {
    return !(expr instanceof Expr.Column || expr instanceof Expr.Call)
        && Exprs.children(expr).stream().allMatch(Constants::isFixed);
  }

  /** The columns that must have a value for a scan's row to count, each with that value. */
  static Set<Long> picked(Plan.Scan scan) {
    return scan.conditions().stream()
        .flatMap(
            condition ->
                condition instanceof Expr.Compare(Expr.Comparison how, Expr left, Expr right)
                        && how == Expr.Comparison.EQUAL
                    ? Stream.of(pick(scan, left, right), pick(scan, right, left))
                    : Stream.empty())
        .flatMap(Optional::stream)
        .collect(toSet());
  }

  private static Optional<Long> pick(Plan.Scan scan, Expr one, Expr other) {
    return unwidened(one) instanceof Expr.Column column
        ? value(other, Map.of())
            .map(value -> ColumnRecords.constant(scan.table().name(column.index()), value))
        : Optional.empty();
  }

  /** A cast among integers leaves a value as it is. */
  private static Expr unwidened(Expr expr) {
    return expr instanceof Expr.Cast cast
            && cast.type().isIntegral()
            && cast.operand().type().isIntegral()
        ? unwidened(cast.operand())
        : expr;
  }
}
