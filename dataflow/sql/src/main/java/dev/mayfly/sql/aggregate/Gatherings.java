package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Lambdas;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.aggregate.Aggregates.Call;
import dev.mayfly.sql.aggregate.Aggregates.Rule;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The aggregates that gather counts, extremes or bits. */
final class Gatherings {
  /** As in Trino. */
  private static final int MOST_EXTREMES = 10_000;

  private Gatherings() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "histogram" -> new Rule(1, 1, (in, _) -> histogram(in.getFirst()));
      case "trino histogram" -> new Rule(1, 1, (in, _) -> withSignedZeros(in.getFirst()));
      case "approx_most_frequent" ->
          new Rule(
              3,
              3,
              (in, _) ->
                  frequencies(
                      in.get(1).type().isIntegral()
                          ? Exprs.cast(in.get(1), Type.BIGINT)
                          : in.get(1),
                      limit(in.getFirst())));
      case "multimap_agg" ->
          Aggregates.collection(entries -> Scalars.apply("multimap_from_entries", entries));
      case "map_union" ->
          new Rule(
              1,
              1,
              (in, order) ->
                  Aggregates.apply(
                      "map_agg", List.of(Scalars.apply("map_entries", in)), order, false));
      case "bitwise_or_agg" -> new Rule(1, 1, (in, _) -> anyBits(Coercion.numeric(in.getFirst())));
      case "bitwise_and_agg" ->
          new Rule(
              1,
              1,
              (in, _) ->
                  anyBits(Scalars.apply("bitwise_not", in))
                      .then(bits -> Scalars.apply("bitwise_not", bits)));
      default -> null;
    };
  }

  /** Its keys are sorted, except instants, which would lose their zones by that. */
  private static Call histogram(Expr value) {
    Call counts = frequencies(value, Integer.MAX_VALUE);
    return value.type().isZoned() ? counts : counts.then(Canonical::of);
  }

  /** Sorting the keys would take the sign from a zero. */
  private static Call withSignedZeros(Expr value) {
    return Canonical.holds(value.type(), Type::isFloating)
        ? frequencies(value, Integer.MAX_VALUE)
        : histogram(value);
  }

  private static Call anyBits(Expr value) {
    return new Call(Aggregates.of(Aggregation.Function.BITWISE_OR, value), bits -> bits);
  }

  private static int limit(Expr count) {
    long limit = WindowFunctions.count(count, 1);
    if (limit > MOST_EXTREMES) {
      throw new IllegalArgumentException("It can keep at most 10,000 values");
    }
    return (int) limit;
  }

  private static Call frequencies(Expr value, int limit) {
    return new Call(
        new SqlAggregate.Frequencies(value, limit),
        pairs ->
            Scalars.apply(
                "map_from_entries",
                each(pairs, pair -> Scalars.apply("row", field(pair, 2), field(pair, 1)))));
  }

  /** The values at the greatest or the least keys. */
  static Call extremes(boolean greatest, Expr value, Expr key, Expr count) {
    if (value.equals(key) && !Canonical.isNeededBy(key.type())) {
      return new Call(few(value, greatest, limit(count)), values -> values);
    }
    return new Call(
        few(key, value, key, greatest, limit(count)), pairs -> each(pairs, pair -> field(pair, 2)));
  }

  /** Keeps rows of a key and a value, from the rows in which something is present. */
  static SqlAggregate few(Expr key, Expr value, Expr present, boolean greatest, int limit) {
    Expr pair = Scalars.apply("row", Canonical.of(key), value);
    return few(Copies.onlyIf(Scalars.apply("is not null", present), pair), greatest, limit);
  }

  private static SqlAggregate few(Expr value, boolean greatest, int limit) {
    return new SqlAggregate.Plain(
        new Aggregation(
            greatest ? Aggregation.Function.GREATEST_FEW : Aggregation.Function.LEAST_FEW,
            value,
            Type.array(value.type()),
            new Aggregation.Few(limit)));
  }

  static Expr each(Expr pairs, UnaryOperator<Expr> element) {
    return Lambdas.each("transform", pairs, in -> element.apply(in.getFirst()));
  }

  private static Expr field(Expr row, int place) {
    return Scalars.apply("[]", row, Exprs.literal(place));
  }
}
