package dev.mayfly.operators.planner.estimates;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.io.Serializable;
import java.util.Collections;
import java.util.List;

/**
 * A guess at the rows of a step. A wrong one costs only time.
 *
 * @param unfiltered how many it would have if no filter or join dropped any
 * @param values for each column, how many different values those would have
 * @param grouped the most rows that go into a grouping or a window on the way
 */
public record Estimate(double rows, double unfiltered, List<Double> values, double grouped)
    implements Serializable {
  public Estimate {
    unfiltered = Math.clamp(unfiltered, 1, 1e18);
    rows = Math.clamp(rows, 1, unfiltered);
    double most = unfiltered;
    values = values.stream().map(each -> Math.clamp(each, 1, most)).toList();
  }

  /** Where nothing is known of the columns. */
  static Estimate of(double rows, double unfiltered, int columns, double grouped) {
    return new Estimate(rows, unfiltered, Collections.nCopies(columns, unfiltered), grouped);
  }

  /** The part of its unfiltered rows that it has. */
  public double kept() {
    return rows / unfiltered;
  }

  /** The most rows that are held or moved for it, if it is a join's right side. */
  public double work() {
    return Math.max(rows, grouped);
  }

  Estimate withRows(double count) {
    return new Estimate(count, Math.max(count, unfiltered), values, grouped);
  }

  /** How many different values an expression has among the unfiltered rows. */
  public double valuesOf(Expr expr) {
    return Math.min(
        unfiltered,
        Exprs.columns(List.of(expr)).stream().mapToDouble(values::get).reduce(1, (a, b) -> a * b));
  }
}
