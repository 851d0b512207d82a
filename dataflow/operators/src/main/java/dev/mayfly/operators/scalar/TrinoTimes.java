package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.DATE;
import static dev.mayfly.api.data.Type.TIMESTAMP;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.SessionZone;
import dev.mayfly.operators.function.TimeSequence;
import dev.mayfly.operators.function.TimeUnits;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The functions of dates and times in Trino's dialect. */
final class TrinoTimes {
  private static final Expr UTC = Exprs.literal(0);
  private static final Expr NO_PATTERN = Exprs.literal("");

  private TrinoTimes() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "day_of_week", "dow" -> TimeRules.find("isodow");
      case "day_of_year", "doy" -> TimeRules.find("doy");
      case "day_of_month" -> TimeRules.find("day");
      case "week_of_year" -> TimeRules.find("week");
      case "year_of_week", "yow" -> TimeRules.find("isoyear");
      case "last_day_of_month" -> TimeRules.find("last_day");
      case "millisecond" ->
          Rule.unary(time -> Rule.call("milli of second", ZonedRules.local(time)));
      case "extract" -> Rule.binary(TrinoTimes::extract);
      case "date_trunc" ->
          withUnit(2, in -> inTypeOf(in.get(1), in.get(0), Scalars.apply(name, in)));
      case "+ interval" -> new Rule(3, 3, TrinoTimes::shift);
      case "date_add" -> withUnit(3, in -> inTypeOf(in.get(2), in.get(0), Scalars.apply(name, in)));
      case "date_diff" ->
          withUnit(
              3,
              in ->
                  Rule.call(
                      "whole " + unit(in.get(0)),
                      ZonedRules.onOneClock(unit(in.get(0)), in.get(1), in.get(2))));
      case "microseconds between" ->
          Rule.binary(
              (end, start) -> Scalars.apply("*", milliseconds(end, start), Exprs.literal(1000)));
      case "to_milliseconds" ->
          Rule.unary(length -> Scalars.apply(name, Rule.typed(length, Type.INTERVAL)));
      case "milliseconds between" -> Rule.binary(TrinoTimes::milliseconds);
      case "microseconds in", TimeSequence.NAME -> TimeRules.find(name);
      case "at time zone" -> ZonedRules.find("at_timezone");
      case "from_unixtime" -> new Rule(1, 3, TrinoTimes::fromSeconds);
      case "to_iso8601" ->
          Rule.unary(
              time -> time.type().equals(DATE) ? Exprs.cast(time, VARCHAR) : text("iso", time));
      case "date_format", "format_datetime" ->
          Rule.binary((time, pattern) -> format(name, time, pattern));
      case "date_parse" ->
          Rule.binary(
              (text, pattern) ->
                  Exprs.cast(
                      Rule.call(name + " zoned", text, pattern, UTC), TIMESTAMP.withPrecision(3)));
      case "parse_datetime" ->
          Rule.binary(
              (text, pattern) -> Rule.call(name + " zoned", text, pattern, SessionZone.key()));
      case "from_iso8601_timestamp" ->
          Rule.unary(text -> Rule.call(name + " zoned", text, NO_PATTERN, SessionZone.key()));
      case "from_iso8601_date" ->
          Rule.unary(text -> Exprs.cast(Rule.call(name + " zoned", text, NO_PATTERN, UTC), DATE));
      case "human_readable_seconds" -> Rule.ofEngine(name);
      default -> ZonedRules.find(name);
    };
  }

  /** A time with all its type's digits, in the style {@code text} or {@code iso}. */
  static Expr text(String style, Expr time) {
    Expr typed = time.type().kind().hasSeconds() ? time : Rule.typed(time, TIMESTAMP);
    return Rule.call(style + " " + typed.type().kind() + " zoned", typed);
  }

  /** A call whose first operand is a unit. A bad unit fails only the rows that have no null. */
  private static Rule withUnit(int operands, Function<List<Expr>, Expr> build) {
    return new Rule(
        operands,
        operands,
        in -> {
          var _ = Rule.word(in.getFirst());
          try {
            return build.apply(in);
          } catch (IllegalArgumentException bad) {
            // If a sound unit is refused too, the fault lies elsewhere, and that refusal stands.
            List<Expr> sound = new ArrayList<>(in);
            sound.set(
                0, Exprs.literal(in.getLast().type().kind() == Type.Kind.TIME ? "hour" : "day"));
            Expr result = build.apply(sound);
            return TrinoRules.requiring(
                new Expr.IsNull(result), String.valueOf(bad.getMessage()), result);
          }
        });
  }

  private static TimeUnits unit(Expr name) {
    TimeUnits unit = TimeUnits.parse(Rule.word(name));
    if (unit == TimeUnits.MICROSECOND) {
      throw TrinoRules.unsupported("The unit microsecond");
    }
    return unit;
  }

  private static Expr extract(Expr field, Expr time) {
    String name = Rule.word(field);
    if (!name.matches("(year|week|day|timezone_)\\w*|quarter|month|[dy]o[wy]|hour|minute|second")) {
      throw TrinoRules.unsupported("The field " + name);
    }
    return TrinoRules.apply(name, time);
  }

  /** An interval of days has 24 hours for each, and gives a time at least milliseconds. */
  private static Expr shift(List<Expr> in) {
    Type type = in.get(0).type();
    TimeUnits unit = TimeUnits.parse(Rule.word(in.get(2)));
    if (type.equals(DATE) && !unit.isWholeDays()) {
      throw TrinoRules.unsupported("Adding a unit below a day to a DATE");
    }
    boolean fixed = unit.micros() > 0;
    Expr sum =
        Scalars.apply(fixed && type.kind().hasSeconds() ? "+ fixed interval" : "+ interval", in);
    return type.kind().hasSeconds()
        ? Exprs.cast(sum, type.withPrecision(Math.max(type.precision(), fixed ? 3 : 0)))
        : sum;
  }

  private static Expr inTypeOf(Expr time, Expr unit, Expr result) {
    if (!unit(unit).isWholeDays() && time.type().equals(DATE)) {
      throw new IllegalArgumentException("A DATE has no " + Rule.word(unit));
    }
    return Coercion.isUntyped(time) ? result : Exprs.cast(result, time.type());
  }

  /** The interval between two times, which Trino rounds to milliseconds. */
  private static Expr milliseconds(Expr end, Expr start) {
    List<Expr> times = Coercion.unify(List.of(end, start));
    Expr micros = Scalars.apply("microseconds between", times);
    Expr last = times.getFirst();
    if (last.type().isZoned()) {
      // Between instants, exactly half a millisecond goes the way that the end is rounded.
      Expr down = Scalars.apply("<=", rounded(last), last);
      micros =
          Scalars.apply("-", micros, new Expr.Case(down, Exprs.literal(1L), Exprs.literal(0L)));
    }
    Expr since1970 = TimeRules.add(Exprs.literal(LocalDate.EPOCH), micros, "microsecond");
    return Rule.call("epoch_ms", Exprs.cast(since1970, TIMESTAMP.withPrecision(3)));
  }

  private static Expr rounded(Expr instant) {
    return Exprs.cast(instant, instant.type().withPrecision(3));
  }

  /** The zone is the session's, or a name, or hours and minutes. */
  private static Expr fromSeconds(List<Expr> in) {
    Expr zone =
        switch (in.size()) {
          case 1 -> SessionZone.key();
          case 2 -> ZonedRules.key(in.get(1));
          default -> {
            Expr minutes =
                Scalars.apply("+", Scalars.apply("*", in.get(1), Exprs.literal(60L)), in.get(2));
            yield TrinoRules.requiring(
                Scalars.apply("<=", Scalars.apply("abs", minutes), Exprs.literal(14 * 60)),
                "An offset must be within 14 hours",
                Scalars.apply("*", minutes, Exprs.literal(60)));
          }
        };
    return ZonedRules.at(Rule.call("instant of seconds", in.getFirst()), zone);
  }

  /** A time is first rounded to milliseconds. */
  private static Expr format(String name, Expr time, Expr pattern) {
    if (time.type().isZoned()) {
      return Rule.call(name + " zoned", rounded(time), pattern);
    }
    Expr inUtc =
        new Expr.Cast(Rule.typed(time, TIMESTAMP), Type.TIMESTAMP_WITH_TIME_ZONE.withPrecision(3));
    return Rule.call(name.replace("datetime", "local") + " zoned", inUtc, pattern);
  }
}
