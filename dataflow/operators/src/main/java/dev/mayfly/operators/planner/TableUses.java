package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.formats.TableOptions;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;

/** Tells the catalog what a plan takes from each table, from which a retried append is judged. */
final class TableUses {
  private final Set<String> givingRows = new HashSet<>();
  private final Set<Plan> metInJoins = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Plan> metElsewhere = Collections.newSetFromMap(new IdentityHashMap<>());

  private TableUses() {}

  /**
   * @param written has its subqueries on the sides where they were written
   * @param rewritten has its filters on its scans
   */
  static void report(Plan written, Plan rewritten, Catalog catalog) {
    TableUses uses = new TableUses();
    uses.follow(written, false);
    for (Plan step : Plans.steps(rewritten)) {
      if (step instanceof Plan.Scan scan) {
        catalog.willScan(
            scan.location(),
            FolderFilters.of(scan, TableOptions.parse(scan.options())),
            !uses.givingRows.contains(scan.location()));
      }
    }
  }

  /**
   * No row of a table reaches the result through a test of existence, or through one joined value.
   */
  private void follow(Plan plan, boolean inJoin) {
    if (!(inJoin ? metInJoins : metElsewhere).add(plan)) {
      return;
    }
    switch (plan) {
      case Plan.Scan scan -> givingRows.add(scan.location());
      case Plan.Shared shared -> follow(shared.input(), inJoin);
      case Plan.Aggregate total when inJoin && total.keys().isEmpty() -> {}
      case Plan.Join join -> {
        follow(join.left(), true);
        if (join.kind().yieldsRight()) {
          follow(join.right(), true);
        }
      }
      default -> Plans.inputs(plan).forEach(input -> follow(input, inJoin));
    }
  }
}
