package dev.mayfly.tables;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.List;

/** Spares a MERGE that only inserts from making every pair of rows that match. */
public final class UnmatchedRows {
  private UnmatchedRows() {}

  /** Has the join of a MERGE's source with its table yield only the rows that have no match. */
  public static Plan only(Plan changes) {
    return Plans.rewriteSteps(
        changes,
        step ->
            step instanceof Plan.Join join
                    && join.kind() == Plan.JoinKind.LEFT
                    && OverScan.of(join.right(), List.of())
                        .filter(table -> MergeSource.hasRowIds(table.scan()))
                        .isPresent()
                ? unmatched(join)
                : null);
  }

  private static Plan unmatched(Plan.Join join) {
    List<Expr> columns = new ArrayList<>(Plans.identity(join.left().schema().types()));
    join.right().schema().types().forEach(type -> columns.add(new Expr.Literal(null, type)));
    return new Plan.Project(
        new Plan.Join(
            join.left(),
            join.right(),
            Plan.JoinKind.ANTI,
            join.keys(),
            join.condition(),
            join.strategy()),
        columns,
        Plans.names(join.schema()));
  }
}
