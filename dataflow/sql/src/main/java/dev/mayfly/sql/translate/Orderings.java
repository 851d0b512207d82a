package dev.mayfly.sql.translate;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.sql.aggregate.Direction;
import dev.mayfly.sql.aggregate.Ordering;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/**
 * Translates ORDER BY and LIMIT. As in PostgreSQL and DuckDB, the order of a subquery lasts through
 * projections and filters, so a LIMIT outside it takes its first rows.
 */
final class Orderings {
  private Orderings() {}

  /** A plan that is {@code outputs} of the {@code rows} in an order, which may have no keys. */
  private record Ordered(Plan rows, List<SortKey> keys, List<Expr> outputs) {}

  static Plan translate(Sort sort, Plan input) {
    List<SortKey> keys =
        sort.getCollation().getFieldCollations().stream()
            .map(
                key ->
                    new SortKey(
                        key.getFieldIndex(),
                        key.direction.isDescending(),
                        key.nullDirection == RelFieldCollation.NullDirection.FIRST))
            .toList();
    Ordered ordered =
        keys.isEmpty()
            ? takeApart(input)
            : new Ordered(unordered(input), keys, Relations.columns(input));
    Map<Integer, SortKey> total = new LinkedHashMap<>();
    ordered.keys().forEach(key -> total.putIfAbsent(key.column(), key));
    // A query may run in several places that read different columns. All must pick the same rows,
    // which are a table's first ones or else the least.
    if (!total.isEmpty() || ordered.rows().streamedScan().isEmpty()) {
      Exprs.columns(ordered.outputs()).stream()
          .forEach(column -> total.putIfAbsent(column, new SortKey(column, false, false)));
    }
    return Relations.project(
        new Plan.Sort(
            ordered.rows(),
            List.copyOf(total.values()),
            count(sort.offset, 0),
            count(sort.fetch, Plan.Sort.NO_LIMIT)),
        ordered.outputs());
  }

  /**
   * Applies a filter or a projection whose subqueries or windows lose the order, and sorts again.
   *
   * @param step takes the input with some more columns at its end, and its order by those, and
   *     keeps them at the end
   */
  static Plan through(Plan input, BiFunction<Plan, List<Ordering>, Plan> step) {
    Ordered ordered = takeApart(input);
    List<SortKey> keys = ordered.keys();
    if (keys.isEmpty()) {
      return step.apply(input, List.of());
    }
    List<Expr> carried =
        keys.stream().map(key -> Exprs.column(ordered.rows().schema(), key.column())).toList();
    Plan wide = Relations.project(ordered.rows(), Relations.concat(ordered.outputs(), carried));
    Plan result =
        step.apply(
            wide,
            Ordering.of(
                Relations.columns(wide).subList(ordered.outputs().size(), wide.schema().size()),
                keys.stream()
                    .map(key -> new Direction(key.descending(), key.nullsFirst()))
                    .toList()));
    int width = result.schema().size() - keys.size();
    List<SortKey> moved = new ArrayList<>();
    for (SortKey key : keys) {
      moved.add(new SortKey(width + moved.size(), key.descending(), key.nullsFirst()));
    }
    return Relations.project(
        new Plan.Sort(result, moved, 0, Plan.Sort.NO_LIMIT),
        Relations.columns(result).subList(0, width));
  }

  /** The same rows, without a last sort that only orders them. */
  static Plan unordered(Plan plan) {
    Ordered ordered = takeApart(plan);
    return ordered.keys().isEmpty() ? plan : Relations.project(ordered.rows(), ordered.outputs());
  }

  private static Ordered takeApart(Plan plan) {
    return switch (plan) {
      case Plan.Sort sort ->
          new Ordered(
              Relations.keepsAll(sort) ? sort.input() : sort, sort.keys(), Relations.columns(sort));
      case Plan.Project project -> {
        Ordered input = takeApart(project.input());
        yield new Ordered(
            input.rows(),
            input.keys(),
            project.exprs().stream().map(each -> Plans.inline(each, input.outputs())).toList());
      }
      case Plan.Filter filter -> {
        Ordered input = takeApart(filter.input());
        yield new Ordered(
            new Plan.Filter(input.rows(), Plans.inline(filter.condition(), input.outputs())),
            input.keys(),
            input.outputs());
      }
      default -> new Ordered(plan, List.of(), Relations.columns(plan));
    };
  }

  private static long count(@Nullable RexNode node, long absent) {
    return node == null
        ? absent
        : Objects.requireNonNull(((RexLiteral) node).getValueAs(Long.class));
  }
}
