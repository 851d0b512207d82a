package dev.mayfly.api.plan;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;

/** The checks that plan nodes make when they are built. */
final class Checks {
  private Checks() {}

  /** Throws with the message, each {@code %s} in it replaced by an argument. */
  static void require(boolean condition, String message, Object... arguments) {
    if (!condition) {
      String[] parts = message.split("%s", -1);
      StringBuilder text = new StringBuilder(parts[0]);
      for (int index = 0; index < arguments.length; index++) {
        text.append(arguments[index]).append(parts[index + 1]);
      }
      throw new IllegalArgumentException(text.toString());
    }
  }

  static void requireCondition(Expr condition) {
    require(
        condition.type().equals(Type.BOOLEAN),
        "A condition must be BOOLEAN, not %s",
        condition.type());
  }

  /** Requires that every column that the expression reads is in the schema, with its type. */
  static void requireColumns(Expr expr, Schema schema) {
    if (expr instanceof Expr.Column(int index, Type type)) {
      require(
          index >= 0 && index < schema.size() && schema.type(index).equals(type),
          "Column %s of (%s) is not a %s",
          index,
          schema,
          type);
    }
    Exprs.children(expr).forEach(child -> requireColumns(child, schema));
  }
}
