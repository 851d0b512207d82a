package dev.mayfly.operators.expression;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.function.BinaryFunctions;
import dev.mayfly.operators.function.Definition;
import dev.mayfly.operators.function.GenericFunctions;
import dev.mayfly.operators.function.JsonFunctions;
import dev.mayfly.operators.function.MathFunctions;
import dev.mayfly.operators.function.TextFunctions;
import dev.mayfly.operators.function.TimeFunctions;
import dev.mayfly.operators.function.TrinoFunctions;
import dev.mayfly.operators.function.UrlFunctions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The registry of scalar functions. It is made of switches, since a table of lambdas would cost
 * every cold worker the time to link them all.
 */
public final class Functions {
  private Functions() {}

  /** Finds a function that has one signature, or returns null. */
  public static @Nullable Definition find(String name) {
    Definition found = TextFunctions.find(name);
    found = found != null ? found : TimeFunctions.find(name);
    found = found != null || !name.startsWith("binary ") ? found : BinaryFunctions.find(name);
    found = found != null ? found : JsonFunctions.find(name);
    found = found != null ? found : UrlFunctions.find(name);
    found = found != null || !name.startsWith("trino ") ? found : TrinoFunctions.find(name);
    return found != null ? found : MathFunctions.find(name);
  }

  /** Returns the code for a call, or throws {@link IllegalArgumentException} if there is none. */
  public static ScalarFunction bind(Expr.Call call) {
    Definition definition = find(call.name());
    if (definition == null) {
      ScalarFunction generic = GenericFunctions.bind(call);
      if (generic == null) {
        throw new IllegalArgumentException("There is no function '" + call.name() + "'");
      }
      return generic;
    }
    List<Expr> arguments = call.arguments();
    boolean fits =
        arguments.size() >= definition.required()
            && arguments.size() <= definition.parameters().size()
            && call.type().equals(definition.result());
    for (int index = 0; fits && index < arguments.size(); index++) {
      fits = definition.accepts(index, arguments.get(index).type());
    }
    if (!fits) {
      throw new IllegalArgumentException(
          "%s takes %s and returns %s, but is given %s"
              .formatted(
                  call.name(),
                  definition.parameters(),
                  definition.result(),
                  arguments.stream().map(Expr::type).toList()));
    }
    return JsonFunctions.withStoredFields(call, definition.code());
  }

  /** Whether a call succeeds on any arguments, so that the planner may move it below a join. */
  public static boolean cannotFail(Expr.Call call) {
    if (List.of("substring", "substr", "trino substr").contains(call.name())) {
      return call.arguments().size() == 2
          || (call.arguments().getLast() instanceof Expr.Literal length
              && length.value() instanceof Number number
              && number.longValue() >= 0);
    }
    Definition definition = find(call.name());
    return definition == null ? GenericFunctions.cannotFail(call.name()) : !definition.mayFail();
  }
}
