package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;

/**
 * Keeps apart the equal values that {@link Canonical} makes one, where a plan needs each as it is.
 */
public final class Forms {
  private Forms() {}

  /** A key that is equal only for identical values. It is a {@link #pair}. */
  public static Expr of(Expr value) {
    return pair(Exprs.TRUE, value);
  }

  /** A text that sorts by a key, and holds a value in its own form. */
  public static Expr pair(Expr key, Expr value) {
    return new Expr.Call("pack pair", List.of(Canonical.of(key), value), Type.VARCHAR);
  }

  public static Expr valueIn(Expr pair, Type type) {
    return new Expr.Call("unpack pair", List.of(pair), type);
  }

  /** Whether an expression is sure to give one result for all rows whose columns are equal. */
  public static boolean areAlikeTo(Expr expr) {
    return expr instanceof Expr.Column
        ? !Canonical.hasSeveralForms(expr.type())
        : Exprs.children(expr).stream()
            .allMatch(
                each -> (onlyCompares(expr) && each instanceof Expr.Column) || areAlikeTo(each));
  }

  /** Whether an operation takes no notice of its operands' forms. */
  public static boolean onlyCompares(Expr expr) {
    return expr instanceof Expr.Compare || expr instanceof Expr.IsNull;
  }
}
