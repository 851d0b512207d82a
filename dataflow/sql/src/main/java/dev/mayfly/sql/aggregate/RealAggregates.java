package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.sql.aggregate.Aggregates.Call;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Lets the aggregates that compute with a DOUBLE serve for a REAL. */
final class RealAggregates {
  private static final Set<String> GIVE_A_REAL =
      Set.of(
          "sum",
          "avg",
          "trino max",
          "approx_percentile",
          "geometric_mean",
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_slope",
          "regr_intercept");

  private RealAggregates() {}

  static Call apply(String name, List<Expr> arguments, Function<List<Expr>, Call> build) {
    List<Type> types =
        arguments.stream().limit(name.equals("approx_percentile") ? 1 : 2).map(Expr::type).toList();
    if (!GIVE_A_REAL.contains(name) || !types.contains(Type.REAL) || types.contains(Type.DOUBLE)) {
      return build.apply(arguments);
    }
    Call wide = build.apply(arguments.stream().map(Coercion::withoutReal).toList());
    return wide.then(RealAggregates::narrowed);
  }

  private static Expr narrowed(Expr value) {
    return Exprs.cast(value, value.type().isNested() ? Type.array(Type.REAL) : Type.REAL);
  }
}
