package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is known of the step that takes a flow's rows.
 *
 * @param preferred the partitioning columns that would spare it an exchange of rows
 * @param grouped columns of which any would spare it, or a step after it, some exchange
 * @param sends whether it is sure to end a flow of several tasks with an exchange, if that is not
 *     partitioned
 */
public record Consumer(List<Integer> preferred, List<Integer> grouped, boolean sends) {
  public static final Consumer ANY = new Consumer(List.of(), List.of(), false);
  public static final Consumer SENDS = new Consumer(List.of(), List.of(), true);

  public static Consumer groupingBy(List<Expr> keys) {
    return new Consumer(List.of(), columnsAmong(keys.stream()), true);
  }

  public Consumer preferring(List<Integer> columns) {
    return new Consumer(columns, grouped, sends);
  }

  /** As the input of a step that makes new columns sees it. */
  public Consumer withoutColumns() {
    return sends ? SENDS : ANY;
  }

  /** As the input of a projection sees it. */
  public Consumer through(List<Expr> exprs) {
    return new Consumer(
        Plans.plainColumns(preferred.stream().map(exprs::get).toList()),
        columnsAmong(grouped.stream().map(exprs::get)),
        sends);
  }

  /** As a join's left side sees it. It has this many columns, which come first. */
  public Consumer leftOf(int columns) {
    Stream<Integer> useful = Stream.concat(preferred.stream(), grouped.stream());
    return new Consumer(List.of(), useful.filter(each -> each < columns).toList(), sends);
  }

  /** Whether it ends a flow with an exchange even if that is partitioned by these columns. */
  public boolean streams(List<Integer> keys) {
    return sends && !preferred.containsAll(keys) && !grouped.containsAll(keys);
  }

  private static List<Integer> columnsAmong(Stream<Expr> exprs) {
    return exprs.flatMap(expr -> Plans.plainColumns(List.of(expr)).stream()).toList();
  }
}
