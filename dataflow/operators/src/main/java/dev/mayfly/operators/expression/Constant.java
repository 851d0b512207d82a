package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;

/** Repeats a value. */
final class Constant implements Evaluator {
  private final Vector value;
  private final Vector result;

  Constant(Expr.Literal literal) {
    this(new Vector(literal.type()));
    value.append(literal.value());
  }

  /** Keeps a vector of one row. */
  Constant(Vector value) {
    this.value = value;
    this.result = new Vector(value.type());
  }

  /** A new vector that holds the value this many times. */
  Vector repeated(int rows) {
    Vector copies = new Vector(value.type());
    copies.appendRows(value, new int[rows], 0, rows);
    return copies;
  }

  @Override
  public Vector evaluate(Batch input) {
    result.resize(Math.min(result.size(), input.size()));
    int lacking = input.size() - result.size();
    if (lacking > 0) {
      result.appendRows(value, new int[lacking], 0, lacking);
    }
    return result;
  }
}
