package dev.mayfly.sql.translate;

import dev.mayfly.api.plan.Ordered;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.sql.aggregate.Direction;
import dev.mayfly.sql.aggregate.Ordering;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.List;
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
    Ordered all = keys.isEmpty() ? Ordered.of(input) : Ordered.by(unordered(input), keys);
    Ordered kept = all.limit(count(sort.offset, 0), count(sort.fetch, Plan.Sort.NO_LIMIT));
    return Relations.project(kept.rows(), kept.outputs());
  }

  /**
   * Applies a filter or a projection whose subqueries or windows lose the order, and sorts again.
   *
   * @param step takes the input with some more columns at its end, and its order by those, and
   *     keeps them at the end
   */
  static Plan through(Plan input, BiFunction<Plan, List<Ordering>, Plan> step) {
    Ordered ordered = Ordered.of(input);
    List<SortKey> keys = ordered.keys();
    if (keys.isEmpty()) {
      return step.apply(input, List.of());
    }
    Plan wide = ordered.computed().rows();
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
      moved.add(key.of(width + moved.size()));
    }
    return Relations.project(
        new Plan.Sort(result, moved, 0, Plan.Sort.NO_LIMIT),
        Relations.columns(result).subList(0, width));
  }

  /** The same rows, without a last sort that only orders them. */
  static Plan unordered(Plan plan) {
    Ordered ordered = Ordered.of(plan);
    return ordered.keys().isEmpty() ? plan : Relations.project(ordered.rows(), ordered.outputs());
  }

  private static long count(@Nullable RexNode node, long absent) {
    return node == null
        ? absent
        : Objects.requireNonNull(((RexLiteral) node).getValueAs(Long.class));
  }
}
