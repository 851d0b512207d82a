package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.operators.scalar.TrinoRules;
import dev.mayfly.sql.aggregate.Aggregates.Call;
import dev.mayfly.sql.aggregate.Aggregates.Rule;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates of Trino's dialect. As with its scalar functions, one that is not listed is
 * refused.
 */
public final class TrinoAggregates {
  private static final Set<String> ALIKE =
      Set.of(
          "count",
          "count_if",
          "sum",
          "any_value",
          "arbitrary",
          "bool_and",
          "bool_or",
          "every",
          "approx_distinct",
          "approx_percentile",
          "variance",
          "var_samp",
          "var_pop",
          "stddev",
          "stddev_samp",
          "stddev_pop",
          "array_agg",
          "map_agg",
          "listagg");

  private TrinoAggregates() {}

  /** The name in {@link Aggregates} or {@link WindowFunctions} of what Trino means by a name. */
  public static String meaningOf(String name) {
    if (ALIKE.contains(name) || WindowFunctions.exists(name)) {
      return name;
    } else if (find("trino " + name) == null) {
      throw TrinoRules.unsupported("It");
    }
    return "trino " + name;
  }

  /**
   * Those that the default dialect lacks, and after "trino " those to which it gives another
   * meaning.
   */
  static @Nullable Rule find(String name) {
    return switch (name) {
      case "arbitrary" -> Aggregates.find("any_value");
      case "every" -> Aggregates.find("bool_and");
      case "approx_percentile" ->
          new Rule(
              2,
              2,
              (in, order) ->
                  Aggregates.apply(
                      "quantile_disc",
                      List.of(widened(in.getFirst()), in.getLast()),
                      order,
                      false));
      case "listagg" ->
          new Rule(
              1,
              2,
              (in, order) ->
                  Aggregates.apply(
                      "string_agg",
                      in.size() == 2 ? in : List.of(in.getFirst(), Exprs.literal("")),
                      order,
                      false));
      case "trino avg" -> new Rule(1, 1, (in, _) -> average(Coercion.numeric(in.getFirst())));
      case "trino min" -> new Rule(1, 1, (in, _) -> call("min", ordered(in.getFirst())));
      case "trino max" -> new Rule(1, 1, (in, _) -> greatest(ordered(in.getFirst())));
      case "trino min_by", "trino max_by" ->
          new Rule(
              2, 2, (in, _) -> valueAt(name.contains("max"), in.getFirst(), ordered(in.getLast())));
      default -> null;
    };
  }

  private static Call call(String name, Expr... arguments) {
    return Aggregates.apply(name, List.of(arguments), List.of(), false);
  }

  private static Expr widened(Expr value) {
    return Exprs.cast(
        Coercion.numeric(value), value.type().isIntegral() ? Type.BIGINT : Type.DOUBLE);
  }

  private static Expr ordered(Expr value) {
    if (value.type().isNested()) {
      TrinoRules.requireNoDouble(value);
    }
    return value;
  }

  private static Call average(Expr value) {
    return value.type().kind() == Type.Kind.DECIMAL
        ? new Call(
            new SqlAggregate.Plain(new Aggregation(Aggregation.Function.AVG, value, value.type())),
            result -> result)
        : call("avg", value);
  }

  /** NaN is the result only if there is no other value, as it is of the engine's minimum. */
  private static Call greatest(Expr value) {
    return value.type().equals(Type.DOUBLE)
        ? new Call(
            call("min", Scalars.apply("-", value)).measure(), result -> Scalars.apply("-", result))
        : call("max", value);
  }

  /** A null value counts too, so it goes in a row. */
  private static Call valueAt(boolean greatest, Expr value, Expr key) {
    boolean negates = greatest && key.type().isFloating();
    Call call =
        call(
            greatest && !negates ? "max_by" : "min_by",
            Scalars.apply("row", value),
            negates ? Scalars.apply("-", key) : key);
    return new Call(
        call.measure(),
        result -> Scalars.apply("[]", call.finish().apply(result), Exprs.literal(1)));
  }
}
