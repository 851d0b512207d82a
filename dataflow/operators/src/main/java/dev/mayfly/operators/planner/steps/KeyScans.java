package dev.mayfly.operators.planner.steps;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.rewrites.ColumnPruning;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.WholeTable;
import java.util.List;
import java.util.Optional;

/** Reads a few columns of a table ahead of the rest, where its files make that cheap. */
final class KeyScans {
  private KeyScans() {}

  /**
   * Starts a flow of some columns of a step, in the same tasks as its rows. It may have more rows.
   *
   * @param rows the step's flow, which has not started
   * @param times how many times as many columns it must read for its rows as for these
   */
  static Optional<Flow> of(Plan step, Flow rows, List<Integer> columns, int times) {
    Optional<WholeTable> table = rows.table().filter(WholeTable::isParquet);
    if (table.isEmpty() || step.streamedScan().isEmpty() || columns.isEmpty()) {
      return Optional.empty();
    }
    Plan narrow = ColumnPruning.apply(Plans.select(step, columns));
    int all = step.streamedScan().orElseThrow().columns().size();
    return narrow
        .streamedScan()
        .filter(scan -> times * scan.columns().size() <= all)
        .map(scan -> FirstRows.stream(narrow, table.get().beforehand(scan)));
  }
}
