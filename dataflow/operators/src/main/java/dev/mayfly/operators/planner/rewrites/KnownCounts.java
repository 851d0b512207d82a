package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/** Answers {@code count(*)} of a whole table from its index. */
final class KnownCounts {
  private KnownCounts() {}

  static Plan apply(Plan plan) {
    if (plan instanceof Plan.Aggregate all
        && all.keys().isEmpty()
        && !all.aggregations().isEmpty()
        && all.aggregations().stream().allMatch(KnownCounts::countsRows)) {
      OptionalLong rows = rows(all.input());
      if (rows.isPresent()) {
        Object[] counts = Collections.nCopies(all.names().size(), rows.getAsLong()).toArray();
        return new Plan.Values(all.schema(), List.of(Row.of(counts)));
      }
    }
    return Plans.mapInputs(plan, KnownCounts::apply);
  }

  private static boolean countsRows(Aggregation each) {
    return each.function() == Aggregation.Function.COUNT
        && each.argument() instanceof Expr.Literal literal
        && literal.value() != null;
  }

  private static OptionalLong rows(Plan plan) {
    if (plan instanceof Plan.Project project) {
      return rows(project.input());
    }
    FileIndex index = plan instanceof Plan.Scan scan ? scan.index() : null;
    return index == null ? OptionalLong.empty() : index.rows();
  }
}
