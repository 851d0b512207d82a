package dev.mayfly.sql.subquery;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.scalar.Scalars;
import java.util.List;

/** Computes what may not be needed without failing, and leaves the failure to whoever needs it. */
record Deferral(OuterColumns outer) {
  /** A value, or null where it fails. */
  Expr orNull(Expr value) {
    return outer.mayFail(value)
        ? new Expr.Call(Attempts.OR_NULL, List.of(value), value.type())
        : value;
  }

  /** A condition that also keeps the rows on which it fails. */
  Expr orFails(Expr condition) {
    return outer.mayFail(condition)
        ? Scalars.apply("coalesce", orNull(Scalars.apply("is true", condition)), Exprs.TRUE)
        : condition;
  }
}
