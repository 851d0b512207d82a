package dev.mayfly.sql.scalar;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import java.util.Map;
import java.util.Objects;

/** The aggregate functions, by their lower-case names. */
public final class Aggregates {
  private static final Map<String, Aggregation.Function> FUNCTIONS =
      Map.of(
          "count", Aggregation.Function.COUNT,
          "sum", Aggregation.Function.SUM,
          "avg", Aggregation.Function.AVG,
          "min", Aggregation.Function.MIN,
          "max", Aggregation.Function.MAX,
          "any_value", Aggregation.Function.MIN,
          "bool_and", Aggregation.Function.MIN,
          "bool_or", Aggregation.Function.MAX);

  private Aggregates() {}

  public static boolean exists(String name) {
    return FUNCTIONS.containsKey(name);
  }

  /**
   * Builds an aggregate.
   *
   * @throws IllegalArgumentException if the argument does not suit it
   */
  public static Aggregation apply(String name, Expr argument) {
    Expr typed =
        switch (name) {
          case "sum", "avg" -> NumberRules.numeric(argument);
          case "bool_and", "bool_or" -> Coercion.condition(argument);
          default -> argument;
        };
    return Aggregation.of(Objects.requireNonNull(FUNCTIONS.get(name)), typed);
  }
}
