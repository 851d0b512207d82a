package dev.mayfly.sql.subquery;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Leaves the overflow of each sum to a cast after it, which a CASE can guard. */
final class WideSums {
  /** It takes over 10^13 rows for a sum of numbers with so many digits to pass a decimal's. */
  private static final int SAFE_DIGITS = 25;

  private WideSums() {}

  static Plan in(Plan plan) {
    return Plans.rewriteSteps(plan, WideSums::rewrite);
  }

  private static @Nullable Plan rewrite(Plan step) {
    Plan wide =
        switch (step) {
          case Plan.Aggregate groups ->
              new Plan.Aggregate(
                  groups.input(),
                  groups.keys(),
                  groups.aggregations().stream().map(WideSums::widen).toList(),
                  groups.names());
          case Plan.Window window ->
              new Plan.Window(
                  window.input(),
                  window.keys(),
                  window.order(),
                  window.ties(),
                  window.calls().stream().map(WideSums::widen).toList(),
                  window.origin());
          default -> null;
        };
    if (wide == null || wide.schema().types().equals(step.schema().types())) {
      return null;
    }
    List<Expr> columns = Relations.columns(wide);
    List<Type> types = step.schema().types();
    return new Plan.Project(
        wide,
        IntStream.range(0, types.size())
            .mapToObj(at -> Exprs.cast(columns.get(at), types.get(at)))
            .toList(),
        Plans.names(step.schema()));
  }

  private static WindowCall widen(WindowCall call) {
    return call instanceof WindowCall.Aggregate(var frame, var aggregation)
        ? new WindowCall.Aggregate(frame, widen(aggregation))
        : call;
  }

  private static Aggregation widen(Aggregation call) {
    Expr argument = call.argument();
    Type input = argument.type();
    if (call.function() != Aggregation.Function.SUM || !call.type().isExact()) {
      return call;
    }
    return input.wholeDigits() + input.scale() > SAFE_DIGITS
        ? Aggregation.of(Aggregation.Function.UNROUNDED_SUM, argument)
        : new Aggregation(
            call.function(), argument, Type.decimal(Type.MAX_PRECISION, input.scale()));
  }
}
