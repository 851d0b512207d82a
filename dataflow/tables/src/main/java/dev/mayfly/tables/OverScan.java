package dev.mayfly.tables;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.scan.SnapshotIndex;
import dev.mayfly.tables.scan.Wanted;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A plan that only filters and projects a table, in terms of that table's own columns.
 *
 * @param rows those that pass
 * @param values what was asked for of each
 */
record OverScan(Plan.Scan scan, Wanted rows, List<Expr> values) {
  /** Gives nothing for any other plan. */
  static Optional<OverScan> of(Plan plan, List<Expr> wanted) {
    // The conditions follow the values.
    List<Expr> all = new ArrayList<>(wanted);
    for (Plan step = plan; ; step = Plans.inputs(step).getFirst()) {
      switch (step) {
        case Plan.Filter filter -> all.add(filter.condition());
        case Plan.Project project
            when Exprs.inlinesCheaply(/* exprs= */ all, /* definitions= */ project.exprs()) ->
            all.replaceAll(each -> Exprs.inline(each, project.exprs()));
        case Plan.Scan scan when scan.index() instanceof SnapshotIndex index -> {
          all.replaceAll(each -> Plans.renumber(each, scan.columns()::get));
          Expr condition = Exprs.and(all.subList(wanted.size(), all.size()));
          return Optional.of(
              new OverScan(
                  scan,
                  new Wanted(index.fields(), condition),
                  List.copyOf(all.subList(0, wanted.size()))));
        }
        default -> {
          return Optional.empty();
        }
      }
    }
  }
}
