package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.nested.SharedValue;
import org.jspecify.annotations.Nullable;

/** Repeats a value. */
final class Constant implements Evaluator {
  private final Vector value;
  private final Vector result;
  private final @Nullable SharedValue shared;

  Constant(Expr.Literal literal) {
    this(vectorOf(literal));
  }

  /** Keeps a vector of one row. */
  Constant(Vector value) {
    this.value = value;
    this.result = new Vector(value.type());
    this.shared = SharedValue.suits(value, 0) ? SharedValue.of(value, 0) : null;
  }

  private static Vector vectorOf(Expr.Literal literal) {
    Vector value = new Vector(literal.type());
    value.append(literal.value());
    return value;
  }

  long bytes() {
    return value.bytesOf(0);
  }

  /** A new vector that holds the value this many times. */
  Vector repeated(int rows) {
    return fill(new Vector(value.type()), rows);
  }

  @Override
  public Vector evaluate(Batch input) {
    return fill(result, input.size());
  }

  private Vector fill(Vector copies, int rows) {
    if (shared != null) {
      shared.fill(copies, rows);
      return copies;
    }
    copies.resize(Math.min(copies.size(), rows));
    int lacking = rows - copies.size();
    if (lacking > 0) {
      copies.appendRows(value, new int[lacking], 0, lacking);
    }
    return copies;
  }
}
