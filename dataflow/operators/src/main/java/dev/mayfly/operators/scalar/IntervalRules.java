package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The difference of two times, and what can be done with it. It counts milliseconds in Trino's
 * dialect, and microseconds in the default one.
 */
public final class IntervalRules {
  /** Makes one from a count and a unit. */
  public static final String OF_UNITS = "interval of";

  private static final Map<String, Long> UNITS_IN_THE_NEXT =
      Map.of("hour", 24L, "minute", 60L, "second", 60L, "millisecond", 1000L);

  private final boolean isTrinos;

  private IntervalRules(boolean isTrinos) {
    this.isTrinos = isTrinos;
  }

  /**
   * A call that makes or takes an interval, or null if it is another or needs no rule of its own.
   */
  static @Nullable Expr overload(String name, List<Expr> in, boolean isTrinos) {
    var rules = new IntervalRules(isTrinos);
    if (name.equals(OF_UNITS)) {
      return of(Scalars.apply("microseconds in", in));
    } else if (name.equals("-") && in.size() == 2 && rules.areTimes(in.getFirst(), in.getLast())) {
      return rules.ofSteps(
          isTrinos
              ? TrinoRules.apply("milliseconds between", in)
              : Scalars.apply("microseconds between", in));
    }
    return in.stream().anyMatch(IntervalRules::isOne) ? rules.ofIntervals(name, in) : null;
  }

  /** In the default dialect, two dates are a number of days apart. */
  private boolean areTimes(Expr end, Expr start) {
    boolean hasSeconds = end.type().kind().hasSeconds() || start.type().kind().hasSeconds();
    return (hasSeconds || isTrinos) && isTime(end) && isTime(start);
  }

  private static boolean isTime(Expr value) {
    return value.type().hasDate() || value.type().kind().hasSeconds();
  }

  private static boolean isOne(Expr value) {
    return value.type().equals(Type.INTERVAL);
  }

  private @Nullable Expr ofIntervals(String name, List<Expr> in) {
    Expr first = in.getFirst();
    Expr last = in.getLast();
    return switch (name) {
      case "+", "-" -> {
        if (isTime(first) || (name.equals("+") && isTime(last))) {
          yield isTime(first)
              ? shifted(first, Scalars.apply(name, steps(last)))
              : shifted(last, steps(first));
        }
        yield of(Scalars.apply(name, in.stream().map(IntervalRules::micros).toList()));
      }
      case "+ interval" ->
          of(Scalars.apply("+", micros(first), Scalars.apply("microseconds in", in.subList(1, 3))));
      case "*" -> isOne(first) ? scaled(name, first, last) : scaled(name, last, first);
      case "/" -> scaled(name, first, last);
      case "extract", "date_part" -> ofIntervals(Rule.word(first), List.of(last));
      case "to_milliseconds" ->
          in.size() == 1 ? Scalars.apply("/", micros(first), Exprs.literal(1000L)) : null;
      case "epoch" ->
          isTrinos || in.size() > 1 ? null : Scalars.apply("/", micros(first), Exprs.literal(1e6));
      case "day", "hour", "minute", "second", "millisecond" -> {
        Expr whole =
            Scalars.apply(
                "/",
                micros(first),
                Scalars.apply("microseconds in", Exprs.literal(1L), Exprs.literal(name)));
        Long most = UNITS_IN_THE_NEXT.get(name);
        yield in.size() > 1
            ? null
            : most == null ? whole : Scalars.apply("%", whole, Exprs.literal(most));
      }
      default -> null;
    };
  }

  private Expr shifted(Expr time, Expr steps) {
    if (!isTrinos) {
      return TimeRules.add(time, steps, "microsecond");
    } else if (!time.type().kind().hasSeconds()) {
      throw TrinoRules.unsupported("Adding an interval that is no constant to a date");
    }
    return Exprs.cast(
        TimeRules.add(time, steps, "millisecond"),
        time.type().withPrecision(Math.max(3, time.type().precision())));
  }

  /** What is less than a step is cut off. */
  private Expr scaled(String operator, Expr interval, Expr number) {
    Expr factor = Coercion.numeric(number);
    if (operator.equals("*") && factor.type().isIntegral()) {
      return ofSteps(Scalars.apply(operator, steps(interval), factor));
    }
    Expr exact = Scalars.apply(operator, steps(interval), Exprs.cast(factor, Type.DOUBLE));
    return ofSteps(Exprs.cast(Scalars.apply("trunc", exact), Type.BIGINT));
  }

  /** Builds sum or avg of intervals from the same of numbers: the argument, and then the result. */
  public static Expr asNumber(Expr interval, boolean isTrinos) {
    return new IntervalRules(isTrinos).steps(interval);
  }

  /** A half is rounded up. */
  public static Expr fromNumber(Expr number, boolean isTrinos) {
    Expr whole =
        number.type().isFloating()
            ? Scalars.apply("floor", Scalars.apply("+", number, Exprs.literal(0.5)))
            : number;
    return new IntervalRules(isTrinos).ofSteps(Exprs.cast(whole, Type.BIGINT));
  }

  private Expr steps(Expr interval) {
    return isTrinos ? Scalars.apply("/", micros(interval), Exprs.literal(1000L)) : micros(interval);
  }

  private Expr ofSteps(Expr steps) {
    return of(isTrinos ? Scalars.apply("*", steps, Exprs.literal(1000L)) : steps);
  }

  private static Expr of(Expr micros) {
    return Rule.call("trino interval of", micros);
  }

  private static Expr micros(Expr interval) {
    return Rule.call("trino interval micros", interval);
  }
}
