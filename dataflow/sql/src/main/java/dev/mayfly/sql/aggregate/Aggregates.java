package dev.mayfly.sql.aggregate;

import static dev.mayfly.api.plan.Aggregation.Function.APPROX_COUNT_DISTINCT;
import static dev.mayfly.api.plan.Aggregation.Function.AVG;
import static dev.mayfly.api.plan.Aggregation.Function.COUNT;
import static dev.mayfly.api.plan.Aggregation.Function.MAX;
import static dev.mayfly.api.plan.Aggregation.Function.MIN;
import static dev.mayfly.api.plan.Aggregation.Function.SUM;
import static dev.mayfly.api.plan.Aggregation.Function.VAR_POP;
import static dev.mayfly.api.plan.Aggregation.Function.VAR_SAMP;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.AnyValue;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.nested.Forms;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.IntervalRules;
import dev.mayfly.operators.scalar.Scalars;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The aggregate functions, by their lower-case names. */
public final class Aggregates {
  /** Some measures, and how the function's value follows from their results. */
  public record Call(List<SqlAggregate> measures, Function<List<Expr>, Expr> finish) {
    Call(SqlAggregate measure, UnaryOperator<Expr> finish) {
      this(List.of(measure), results -> finish.apply(results.getFirst()));
    }

    /** A function of the values of several calls. */
    static Call combine(List<Call> calls, Function<List<Expr>, Expr> finish) {
      List<SqlAggregate> all =
          calls.stream().flatMap(call -> call.measures.stream()).distinct().toList();
      return new Call(
          all,
          results ->
              finish.apply(
                  calls.stream()
                      .map(call -> call.result(measure -> results.get(all.indexOf(measure))))
                      .toList()));
    }

    Call then(UnaryOperator<Expr> step) {
      return new Call(measures, finish.andThen(step));
    }

    /** The function's value, given the result of each measure. */
    public Expr result(Function<SqlAggregate, Expr> results) {
      return finish.apply(measures.stream().map(results).toList());
    }
  }

  record Rule(int fewest, int most, BiFunction<List<Expr>, List<Ordering>, Call> build) {}

  private static final Expr HALF = Exprs.literal(new BigDecimal("0.5"));

  private Aggregates() {}

  public static boolean exists(String name) {
    return find(name) != null;
  }

  /** Whether it takes its value from WITHIN GROUP, and a fraction as its argument. */
  public static boolean isPercentile(String name) {
    return name.equals("percentile_cont") || name.equals("percentile_disc");
  }

  /**
   * Builds an aggregate, whose first argument is null in the rows that it skips.
   *
   * @throws IllegalArgumentException if the arguments do not suit it
   */
  public static Call apply(
      String name, List<Expr> arguments, List<Ordering> order, boolean distinct) {
    if (name.matches("(trino )?(sum|avg)")
        && arguments.size() == 1
        && arguments.getFirst().type().equals(Type.INTERVAL)) {
      boolean isTrinos = name.startsWith("trino");
      return apply(
              name,
              List.of(IntervalRules.asNumber(arguments.getFirst(), isTrinos)),
              order,
              distinct)
          .then(result -> IntervalRules.fromNumber(result, isTrinos));
    }
    // With a count, these are Trino's in both dialects.
    boolean keepsSeveral =
        name.matches(
            arguments.size() == 2 ? "min|max" : arguments.size() == 3 ? "(min|max)_by" : "");
    Rule rule = Objects.requireNonNull(find(keepsSeveral ? "trino " + name : name), name);
    if (arguments.size() < rule.fewest() || arguments.size() > rule.most()) {
      throw new IllegalArgumentException("It cannot take " + arguments.size() + " arguments");
    }
    Call call = RealAggregates.apply(name, arguments, wide -> rule.build().apply(wide, order));
    call.measures().forEach(measure -> check(measure, order, distinct));
    if (distinct && call.measures().stream().map(SqlAggregate::value).distinct().count() > 1) {
      throw new IllegalArgumentException("It takes no DISTINCT");
    }
    return distinct
        ? new Call(
            call.measures().stream().<SqlAggregate>map(SqlAggregate.Distinct::new).toList(),
            call.finish())
        : call;
  }

  static Call call(String name, Expr... arguments) {
    return apply(name, List.of(arguments), List.of(), false);
  }

  private static void check(SqlAggregate measure, List<Ordering> order, boolean distinct) {
    if (measure instanceof SqlAggregate.Plain && !order.isEmpty()) {
      throw new IllegalArgumentException("It takes no ORDER BY");
    } else if (distinct && GroupingPlan.isByValue(measure)) {
      throw new IllegalArgumentException("It takes no DISTINCT");
    } else if (distinct && !order.stream().allMatch(each -> each.key().equals(measure.value()))) {
      throw new IllegalArgumentException("With DISTINCT, it can be ordered only by its value");
    }
  }

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "count" -> plain(COUNT, value -> value);
      case "count_if", "countif" ->
          plain(COUNT, value -> Scalars.apply("if", value, Exprs.TRUE, Coercion.NULL));
      case "approx_count_distinct" -> plain(APPROX_COUNT_DISTINCT, value -> value);
      case "sum" -> plain(SUM, Coercion::numeric);
      case "avg" -> plain(AVG, Coercion::numeric);
      case "any_value" ->
          new Rule(
              1,
              1,
              (in, _) -> new Call(of(MIN, AnyValue.candidate(in.getFirst())), AnyValue::chosen));
      case "min" -> extreme(MIN);
      case "max" -> extreme(MAX);
      case "bool_and" -> plain(MIN, Coercion::condition);
      case "bool_or" -> plain(MAX, Coercion::condition);
      case "min_by", "arg_min" -> valueAt(MIN);
      case "max_by", "arg_max" -> valueAt(MAX);
      case "variance", "var_samp" -> plain(VAR_SAMP, Coercion::numeric);
      case "var_pop" -> plain(VAR_POP, Coercion::numeric);
      case "stddev", "stddev_samp" -> deviation(VAR_SAMP);
      case "stddev_pop" -> deviation(VAR_POP);
      case "median" -> new Rule(1, 1, (in, _) -> percentile(in.getFirst(), HALF, List.of(), true));
      case "percentile_cont", "quantile_cont", "percentile_disc", "quantile_disc" ->
          new Rule(
              2,
              2,
              (in, order) -> percentile(in.getFirst(), in.getLast(), order, name.endsWith("cont")));
      case "array_agg" -> collection(result -> result);
      case "map_agg" -> collection(entries -> Scalars.apply("map of first entries", entries));
      case "string_agg" -> new Rule(1, 2, Aggregates::concatenation);
      default -> TrinoAggregates.find(name);
    };
  }

  static SqlAggregate of(Aggregation.Function function, Expr value) {
    return new SqlAggregate.Plain(Aggregation.of(function, value));
  }

  private static Rule plain(Aggregation.Function function, UnaryOperator<Expr> value) {
    return new Rule(
        1, 1, (in, _) -> new Call(of(function, value.apply(in.getFirst())), result -> result));
  }

  private static Rule deviation(Aggregation.Function variance) {
    return new Rule(
        1,
        1,
        (in, _) ->
            new Call(
                of(variance, Coercion.numeric(in.getFirst())),
                result -> Scalars.apply("sqrt", result)));
  }

  /** Nested values are compared in their canonical form, but the result is as a row had it. */
  private static Rule extreme(Aggregation.Function extreme) {
    return new Rule(
        1,
        1,
        (in, _) ->
            Canonical.isNeededBy(in.getFirst().type())
                ? valueAt(extreme, in.getFirst(), in.getFirst())
                : new Call(of(extreme, in.getFirst()), result -> result));
  }

  private static Rule valueAt(Aggregation.Function extreme) {
    return new Rule(2, 2, (in, _) -> valueAt(extreme, in.getFirst(), in.getLast()));
  }

  private static Call valueAt(Aggregation.Function extreme, Expr value, Expr key) {
    return new Call(of(extreme, Forms.pair(key, value)), pair -> Forms.valueIn(pair, value.type()));
  }

  private static Call percentile(Expr value, Expr given, List<Ordering> order, boolean continuous) {
    Expr fraction = Coercion.numeric(given);
    if (!(fraction instanceof Expr.Literal literal
        && literal.value() instanceof Number number
        && number.doubleValue() >= 0
        && number.doubleValue() <= 1)) {
      throw new IllegalArgumentException("The fraction must be a constant from 0 to 1");
    }
    return new Call(
        new SqlAggregate.Percentile(
            continuous ? Coercion.numeric(value) : value,
            number.doubleValue(),
            !order.isEmpty() && order.getFirst().direction().descending(),
            continuous),
        result -> result);
  }

  /**
   * Its argument is already an array of one element or entry, so that a null one is not skipped.
   */
  static Rule collection(UnaryOperator<Expr> finish) {
    return new Rule(
        1,
        1,
        (in, order) ->
            new Call(
                new SqlAggregate.Concatenation(in.getFirst(), in.getFirst().type(), "", order),
                finish));
  }

  private static Call concatenation(List<Expr> in, List<Ordering> order) {
    Expr given = in.size() == 2 ? in.getLast() : Exprs.literal(",");
    if (!(given instanceof Expr.Literal literal && literal.value() instanceof String separator)) {
      throw new IllegalArgumentException("The separator must be a constant text");
    }
    return new Call(
        new SqlAggregate.Concatenation(in.getFirst(), Type.VARCHAR, separator, order),
        result -> result);
  }
}
