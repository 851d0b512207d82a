package dev.mayfly.statements.plan;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a view's reader from probing the rows that it hides. A file's bounds cover those too, so
 * the time and the cost of a scan that went by them would tell whether such a row meets a
 * condition.
 */
final class HiddenRows {
  private HiddenRows() {}

  static boolean mayBeIn(Plan view) {
    return !Plans.steps(view).stream()
        .allMatch(
            step ->
                step instanceof Plan.Scan
                    || step instanceof Plan.Project
                    || step instanceof Plan.UnionAll);
  }

  static Plan guard(Plan view) {
    return Plans.rewriteSteps(view, step -> step instanceof Plan.Scan scan ? marked(scan) : null);
  }

  private static Plan marked(Plan.Scan scan) {
    Map<String, String> options = new HashMap<>(scan.options());
    options.put(TableOptions.HIDES_ROWS, "true");
    return new Plan.Scan(
        scan.location(),
        scan.table(),
        options,
        scan.columns(),
        scan.conditions(),
        scan.jsonPaths(),
        scan.index());
  }
}
