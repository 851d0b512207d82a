package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;

/** Repeats a literal. */
final class Constant implements Evaluator {
  private final Vector value;
  private final Vector result;

  Constant(Expr.Literal literal) {
    value = new Vector(literal.type());
    value.append(literal.value());
    result = new Vector(literal.type());
  }

  @Override
  public Vector evaluate(Batch input) {
    result.resize(Math.min(result.size(), input.size()));
    while (result.size() < input.size()) {
      result.appendFrom(value, 0);
    }
    return result;
  }
}
