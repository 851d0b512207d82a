package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.nested.SharedValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes an expression of nested columns once for all rows that {@linkplain SharedValue share}
 * their values, as the rows of one array's elements do.
 */
final class OncePerValue implements Evaluator {
  private final Evaluator forEachRow;
  private final int[] columns;

  /** The values of those columns that gave the result. */
  private final @Nullable SharedValue[] values;

  private @Nullable Constant result;

  private OncePerValue(Evaluator forEachRow, int[] columns) {
    this.forEachRow = forEachRow;
    this.columns = columns;
    this.values = new SharedValue[columns.length];
  }

  /**
   * Returns the given evaluator unless its expression computes something of nested columns alone.
   */
  static Evaluator around(Expr expr, Evaluator forEachRow) {
    if (expr instanceof Expr.Column || readsFlatColumn(expr)) {
      return forEachRow;
    }
    BitSet read = Exprs.columns(List.of(expr));
    return read.isEmpty() ? forEachRow : new OncePerValue(forEachRow, read.stream().toArray());
  }

  private static boolean readsFlatColumn(Expr expr) {
    if (expr instanceof Expr.Column) {
      return !expr.type().isNested();
    }
    for (Expr child : Exprs.children(expr)) {
      if (readsFlatColumn(child)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Vector evaluate(Batch input) {
    for (int at = 0; at < columns.length; at++) {
      if (input.size() == 0 || !(input.column(columns[at]).source() instanceof SharedValue value)) {
        return forEachRow.evaluate(input);
      }
      if (!value.equals(values[at])) {
        values[at] = value;
        result = null;
      }
    }
    if (result == null) {
      result = new Constant(ofFirstRow(input));
    }
    return result.evaluate(input);
  }

  private Vector ofFirstRow(Batch input) {
    // A column that the expression does not read may only hold its place, and have no rows.
    Vector[] first = new Vector[input.width()];
    Arrays.setAll(first, input::column);
    for (int column : columns) {
      first[column] = new Vector(first[column].type());
      first[column].pickRows(input.column(column), new int[1], 1);
    }
    Vector computed = forEachRow.evaluate(new Batch(first, 1));
    Vector kept = new Vector(computed.type());
    kept.appendFrom(computed, 0);
    return kept;
  }
}
