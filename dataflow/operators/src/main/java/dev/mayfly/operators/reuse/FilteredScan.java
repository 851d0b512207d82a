package dev.mayfly.operators.reuse;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A scan, with the filters that directly follow it.
 *
 * @param columns those of the table that are left
 * @param conditions over the table's columns
 */
record FilteredScan(Plan.Scan scan, List<Integer> columns, List<Expr> conditions) {
  /** Null unless the plan only filters a scan and chooses among its columns. */
  static @Nullable FilteredScan of(Plan plan) {
    if (plan instanceof Plan.Filter filter) {
      FilteredScan below = of(filter.input());
      return below == null ? null : below.where(filter.condition());
    } else if (plan instanceof Plan.Project project
        && project.exprs().stream().allMatch(Expr.Column.class::isInstance)) {
      FilteredScan below = of(project.input());
      return below == null ? null : below.select(project.exprs());
    }
    return plan instanceof Plan.Scan scan
        ? new FilteredScan(scan, scan.columns(), List.of())
        : null;
  }

  private FilteredScan where(Expr condition) {
    List<Expr> more = Exprs.conjuncts(Plans.renumber(condition, columns::get));
    return new FilteredScan(scan, columns, Plans.concat(conditions, more));
  }

  private FilteredScan select(List<Expr> chosen) {
    return new FilteredScan(
        scan,
        chosen.stream().map(each -> columns.get(((Expr.Column) each).index())).toList(),
        conditions);
  }

  /** All that decides its rows, besides the files and conditions that each of its parts has. */
  List<?> reading() {
    FileIndex index = scan.index();
    return List.of(
        scan.location(),
        scan.table(),
        new TreeMap<>(scan.options()),
        scan.columns(),
        new TreeMap<>(scan.jsonPaths()),
        index == null ? List.of() : index.fields(),
        columns);
  }
}
