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
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates of products and powers. Each product is split into doubles that add up to it
 * exactly, and their sums are not rounded. So a large mean costs no digits, and the order of the
 * rows changes nothing.
 */
final class Moments {
  private Moments() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "covar_pop" -> ofPairs((y, x) -> covariance(y, x));
      case "covar_samp" ->
          ofPairs(
              (y, x) ->
                  Call.combine(
                      List.of(covariance(y, x), count(x)),
                      in -> ratio(times(in.get(0), in.get(1)), less(in.get(1), 1))));
      case "corr" ->
          ofPairs(
              (y, x) ->
                  Call.combine(
                      List.of(
                          covariance(y, x),
                          Aggregates.call("stddev_pop", y),
                          Aggregates.call("stddev_pop", x)),
                      in -> finite(ratio(ratio(in.get(0), in.get(1)), in.get(2)))));
      case "regr_slope" -> ofPairs(Moments::slope);
      case "regr_intercept" ->
          ofPairs(
              (y, x) ->
                  Call.combine(
                      List.of(Aggregates.call("avg", y), slope(y, x), Aggregates.call("avg", x)),
                      in -> finite(Scalars.apply("-", in.get(0), times(in.get(1), in.get(2))))));
      case "skewness" -> ofValues(Moments::skewness);
      case "kurtosis" -> ofValues(Moments::kurtosis);
      case "geometric_mean" ->
          ofValues(
              x ->
                  Aggregates.call("avg", TrinoRules.apply("ln", List.of(x)))
                      .then(mean -> Scalars.apply("exp", mean)));
      default -> null;
    };
  }

  private static Rule ofValues(Function<Expr, Call> build) {
    return new Rule(1, 1, (in, _) -> build.apply(asDouble(in.getFirst())));
  }

  /** A row counts only if it has both values. */
  private static Rule ofPairs(BiFunction<Expr, Expr, Call> build) {
    return new Rule(
        2, 2, (in, _) -> build.apply(beside(in.get(0), in.get(1)), beside(in.get(1), in.get(0))));
  }

  private static Expr beside(Expr value, Expr other) {
    return Copies.onlyIf(Scalars.apply("is not null", other), asDouble(value));
  }

  private static Expr asDouble(Expr value) {

    return Exprs.cast(Coercion.numeric(value), Type.DOUBLE);
  }

  private static Call count(Expr value) {
    return Aggregates.call("count", value);
  }

  private static Call covariance(Expr y, Expr x) {
    return ofSums("covariance", List.of(List.of(y), List.of(x), product(List.of(y), x)));
  }

  private static Call slope(Expr y, Expr x) {
    return Call.combine(
        List.of(covariance(y, x), Aggregates.call("var_pop", x)),
        in -> finite(ratio(in.get(0), in.get(1))));
  }

  private static Call centralMoment(Expr x, int order) {
    return ofSums(
        "central moment",
        Stream.iterate(List.of(x), terms -> product(terms, x)).limit(order).toList());
  }

  /**
   * The central moment over that power of the deviation, or null with fewer rows than its order.
   */
  private static Call standardMoment(Expr x, int order) {
    return Call.combine(
        List.of(count(x), centralMoment(x, order), centralMoment(x, 2)),
        in ->
            Copies.onlyIf(
                Scalars.apply(">=", in.get(0), Exprs.literal(order)),
                TrinoRules.apply(
                    "/",
                    List.of(
                        in.get(1),
                        Scalars.apply("power", in.get(2), Exprs.literal(order / 2.0))))));
  }

  private static Call skewness(Expr x) {
    return standardMoment(x, 3);
  }

  /** The unbiased excess: ((n + 1) m - 3 (n - 1)) (n - 1) / ((n - 2) (n - 3)). */
  private static Call kurtosis(Expr x) {
    return Call.combine(
        List.of(count(x), standardMoment(x, 4)),
        in -> {
          Expr rows = in.getFirst();
          Expr excess =
              Scalars.apply(
                  "-", times(less(rows, -1), in.getLast()), times(less(rows, 1), Exprs.literal(3)));
          return ratio(times(excess, less(rows, 1)), times(less(rows, 2), less(rows, 3)));
        });
  }

  private static List<Expr> product(List<Expr> terms, Expr factor) {
    return terms.stream()
        .flatMap(
            term ->
                Stream.of(
                    times(term, factor),
                    new Expr.Call("trino error of product", List.of(term, factor), Type.DOUBLE)))
        .toList();
  }

  /** Calls a function of the number of rows, and of the sum of each list of terms. */
  private static Call ofSums(String function, List<List<Expr>> sums) {
    List<Call> texts = new ArrayList<>();
    texts.add(count(sums.getFirst().getFirst()).then(rows -> Exprs.cast(rows, Type.VARCHAR)));
    for (List<Expr> terms : sums) {
      texts.add(
          Call.combine(
              terms.stream()
                  .map(
                      term ->
                          new Call(
                              Aggregates.of(Aggregation.Function.UNROUNDED_SUM, term), sum -> sum))
                  .toList(),
              parts ->
                  Scalars.apply(
                      "concat_ws", Relations.concat(List.of(Exprs.literal(" ")), parts))));
    }
    return Call.combine(
        texts,
        in ->
            new Expr.Call(
                "trino " + function + " of sums",
                List.of(Scalars.apply("array of", in)),
                Type.DOUBLE));
  }

  private static Expr times(Expr left, Expr right) {
    return Scalars.apply("*", left, right);
  }

  private static Expr less(Expr count, double amount) {
    return Scalars.apply("-", count, Exprs.literal(amount));
  }

  /** It is null if the divisor is zero. */
  private static Expr ratio(Expr dividend, Expr divisor) {
    return Scalars.apply("/", dividend, Scalars.apply("nullif", divisor, Exprs.literal(0.0)));
  }

  private static Expr finite(Expr value) {
    return Copies.onlyIf(Scalars.apply("is_finite", value), value);
  }
}
