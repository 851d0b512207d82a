package dev.mayfly.sql.aggregate;

import static dev.mayfly.sql.aggregate.Aggregates.call;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.operators.scalar.TrinoRules;
import dev.mayfly.sql.aggregate.Aggregates.Call;
import dev.mayfly.sql.aggregate.Aggregates.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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

  /** Whether the dialect has such an aggregate or window function. */
  public static boolean exists(String name) {
    return isAlike(name) || find("trino " + name) != null;
  }

  private static boolean isAlike(String name) {
    return ALIKE.contains(name) || shared(name) != null || WindowFunctions.exists(name);
  }

  /** The name in {@link Aggregates} or {@link WindowFunctions} of what Trino means by a name. */
  public static String meaningOf(String name) {
    if (!exists(name)) {
      throw TrinoRules.unsupported("It");
    }
    return find("trino " + name) == null ? name : "trino " + name;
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
          new Rule(2, 2, (in, _) -> percentiles(widened(in.getFirst()), in.getLast()));
      case "approx_distinct" -> new Rule(1, 2, (in, _) -> distinctCount(in));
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
      case "trino corr",
          "trino covar_pop",
          "trino covar_samp",
          "trino regr_slope",
          "trino regr_intercept" ->
          ofReals(name, 2, Type::isExact);
      case "trino approx_percentile", "trino geometric_mean" ->
          ofReals(name, 1, type -> type.kind() == Type.Kind.DECIMAL);
      case "trino avg" -> new Rule(1, 1, (in, _) -> average(Coercion.numeric(in.getFirst())));
      case "trino min", "trino max" ->
          new Rule(
              1,
              2,
              (in, _) -> {
                Expr value = ordered(in.getFirst());
                boolean greatest = name.contains("max");
                return in.size() == 2
                    ? valuesAt(greatest, value, value, in.getLast())
                    : greatest ? greatest(value) : call("min", value);
              });
      case "trino min_by", "trino max_by" ->
          new Rule(
              2,
              3,
              (in, _) ->
                  in.size() == 2
                      ? valueAt(name.contains("max"), in.get(0), ordered(in.get(1)))
                      : valuesAt(name.contains("max"), in.get(0), ordered(in.get(1)), in.get(2)));
      default -> shared(name);
    };
  }

  private static @Nullable Rule shared(String name) {
    Rule rule = Moments.find(name);
    return rule != null ? rule : Gatherings.find(name);
  }

  /** Where Trino has no form for the types of its first values, it takes that for REAL. */
  private static Rule ofReals(String name, int values, Predicate<Type> lacksForm) {
    return new Rule(
        values,
        2,
        (given, order) -> {
          List<Expr> in = new ArrayList<>(given);
          if (in.stream().limit(values).map(Expr::type).allMatch(lacksForm)) {
            in.subList(0, values).replaceAll(value -> Exprs.cast(value, Type.REAL));
          }
          return Aggregates.apply(name.substring("trino ".length()), in, order, false);
        });
  }

  private static Call percentiles(Expr value, Expr fractions) {
    if (fractions instanceof Expr.Literal(List<?> listed, Type type) && !listed.isEmpty()) {
      return Call.combine(
          listed.stream()
              .map(each -> call("quantile_disc", value, new Expr.Literal(each, type.field(0))))
              .toList(),
          results ->
              Copies.onlyIf(
                  Scalars.apply("is not null", results.getFirst()),
                  Scalars.apply("array of", results)));
    }
    return call("quantile_disc", value, fractions);
  }

  /** The sketch has one size, so a stated error is met by counting exactly. */
  private static Call distinctCount(List<Expr> in) {
    if (in.size() == 1) {
      return call("approx_count_distinct", in.getFirst());
    } else if (!(in.getLast() instanceof Expr.Literal(Number error, Type _)
        && error.doubleValue() > 0
        && error.doubleValue() < 1)) {
      throw new IllegalArgumentException("The error must be a constant between 0 and 1");
    }
    return Aggregates.apply("count", in.subList(0, 1), List.of(), true);
  }

  private static Call valuesAt(boolean greatest, Expr value, Expr key, Expr count) {
    boolean negates = greatest && key.type().isNumeric() && !key.type().isExact();
    if (negates && value.equals(key)) {
      Expr negated = Scalars.apply("-", key);
      return Gatherings.extremes(false, negated, negated, count)
          .then(values -> Gatherings.each(values, each -> Scalars.apply("-", each)));
    }
    return Gatherings.extremes(
        greatest && !negates, value, negates ? Scalars.apply("-", key) : key, count);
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
        ? call("min", Scalars.apply("-", value)).then(result -> Scalars.apply("-", result))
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
    return call.then(row -> Scalars.apply("[]", row, Exprs.literal(1)));
  }
}
