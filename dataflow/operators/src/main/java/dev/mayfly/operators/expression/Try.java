package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;

/** SQL's {@code try}: a value, or null in the rows where bad input makes it fail. */
public final class Try implements Evaluator {
  static final String NAME = "value unless it is bad";

  /** A batch that fails is tried again in this many parts, and so on down to single rows. */
  private static final int PARTS = 16;

  private final int[] columns;
  private final Evaluator value;
  private final Vector result;

  Try(Expr.Call call) {
    List<Integer> read = Exprs.columns(call.arguments()).stream().boxed().toList();
    columns = read.stream().mapToInt(Integer::intValue).toArray();
    value = Evaluator.of(Attempts.narrowed(call.arguments().getFirst(), read));
    result = new Vector(call.type());
  }

  public static Expr of(Expr value) {
    return new Expr.Call(NAME, List.of(value), value.type());
  }

  public static boolean isCalledBy(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(NAME);
  }

  @Override
  public Vector evaluate(Batch input) {
    result.clear();
    append(input.select(columns));
    return result;
  }

  private void append(Batch rows) {
    try {
      result.appendRange(value.evaluate(rows), 0, rows.size());
    } catch (UnsupportedValueException e) {
      throw e;
    } catch (ArithmeticException e) {
      if (rows.size() == 1) {
        result.appendNull();
      } else {
        appendInParts(rows);
      }
    }
  }

  private void appendInParts(Batch rows) {
    Batch part = rows.emptyCopy();
    int step = Math.ceilDiv(rows.size(), PARTS);
    for (int from = 0; from < rows.size(); from += step) {
      part.clear();
      part.appendRange(rows, from, Math.min(from + step, rows.size()));
      append(part);
    }
  }
}
