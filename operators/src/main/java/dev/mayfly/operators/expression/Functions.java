package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The registry of scalar functions. */
public final class Functions {
  private Functions() {}

  /** Returns the code for a call, or throws {@link IllegalArgumentException} if there is none. */
  public static ScalarFunction bind(Expr.Call call) {
    return switch (call.name()) {
      case "lower" -> ofText(call, text -> text.toLowerCase(Locale.ROOT));
      case "upper" -> ofText(call, text -> text.toUpperCase(Locale.ROOT));
      default -> throw new IllegalArgumentException("There is no function '" + call.name() + "'");
    };
  }

  /** Whether a call succeeds on any arguments, so that the planner may move it below a join. */
  public static boolean cannotFail(Expr.Call call) {
    return Set.of("lower", "upper").contains(call.name());
  }

  private static ScalarFunction ofText(Expr.Call call, UnaryOperator<String> function) {
    List<Type> types = call.arguments().stream().map(Expr::type).toList();
    if (!types.equals(List.of(Type.VARCHAR)) || !call.type().equals(Type.VARCHAR)) {
      throw new IllegalArgumentException(call.name() + " takes and returns one VARCHAR");
    }
    return ScalarFunction.strict(
        (arguments, row, result) ->
            result.appendString(function.apply(arguments[0].getString(row))));
  }
}
