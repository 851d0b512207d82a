package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import java.util.List;

/**
 * Marks the text that goes into a MIN, and that comes out of it, where any of the values would do.
 * The marks compute nothing. They tell the planner that the order does not matter.
 */
public final class AnyValue {
  public static final String CANDIDATE = "candidate value";
  public static final String CHOSEN = "chosen value";

  private AnyValue() {}

  public static Expr candidate(Expr value) {
    return mark(CANDIDATE, value);
  }

  public static Expr chosen(Expr value) {
    return mark(CHOSEN, value);
  }

  private static Expr mark(String name, Expr value) {
    return value.type().equals(Type.VARCHAR)
        ? new Expr.Call(name, List.of(value), Type.VARCHAR)
        : value;
  }

  static boolean isMark(Expr.Call call) {
    return call.name().equals(CANDIDATE) || call.name().equals(CHOSEN);
  }
}
