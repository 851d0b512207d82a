package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Expr;
import java.util.List;

/**
 * What is known of the step that takes a flow's rows.
 *
 * @param preferred the partitioning columns that would spare it an exchange
 * @param sends whether it is sure to end a flow of several tasks with an exchange, if that is not
 *     partitioned
 */
record Consumer(List<Integer> preferred, boolean sends) {
  static final Consumer ANY = new Consumer(List.of(), false);
  static final Consumer SENDS = new Consumer(List.of(), true);

  Consumer preferring(List<Integer> columns) {
    return new Consumer(columns, sends);
  }

  /** As the input of a projection sees it. */
  Consumer through(List<Expr> exprs) {
    return preferring(Plans.plainColumns(preferred.stream().map(exprs::get).toList()));
  }
}
