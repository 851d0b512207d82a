package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.function.TimeSequence;
import dev.mayfly.operators.function.TimeUnits;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions of dates and timestamps that take a unit, or depend on a type. */
final class TimeRules {
  private static final Set<String> FIELDS =
      Set.of(
          "year", "quarter", "month", "week", "isoyear", "day", "dow", "isodow", "doy", "hour",
          "minute", "second", "epoch");

  private static final Expr SOME_TIME = Exprs.literal(LocalDateTime.of(2000, 1, 1, 0, 0));

  private TimeRules() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "+ interval" -> new Rule(3, 3, in -> add(in.get(0), in.get(1), Rule.word(in.get(2))));
      case "extract", "date_part" -> Rule.binary((field, time) -> extract(Rule.word(field), time));
      case "date_trunc" ->
          Rule.binary((unit, time) -> truncate(TimeUnits.parse(Rule.word(unit)), time));
      case "+ fixed interval" -> new Rule(3, 3, TimeRules::addFixed);
      case TimeSequence.NAME -> new Rule(4, 4, TimeRules::sequence);
      case "year",
          "quarter",
          "month",
          "week",
          "isoyear",
          "day",
          "dow",
          "isodow",
          "doy",
          "last_day" ->
          Rule.unary(time -> Rule.call(name, ZonedRules.local(having(TimeUnits.DAY, time))));
      case "hour", "minute", "second" ->
          Rule.unary(time -> Rule.call(name, ZonedRules.local(time)));
      case "epoch", "epoch_us" -> Rule.unary(time -> Rule.call(name, ZonedRules.inUtc(time)));
      case "at time zone" -> Rule.binary(TimeRules::onClocksOf);
      case "date_diff" ->
          new Rule(
              3, 3, in -> difference(TimeUnits.parse(Rule.word(in.get(0))), in.get(1), in.get(2)));
      case "date" ->
          Rule.unary(value -> Scalars.apply("cast", value, new Expr.Literal(null, Type.DATE)));
      case "epoch_ms" ->
          Rule.unary(
              value ->
                  value.type().isIntegral()
                      ? add(
                          Coercion.constant(Exprs.literal("1970-01-01"), Type.TIMESTAMP),
                          value,
                          "millisecond")
                      : Rule.call(name, ZonedRules.inUtc(value)));
      case "strftime" ->
          Rule.binary(
                  (time, format) ->
                      Rule.call(name, ZonedRules.local(having(TimeUnits.DAY, time)), format))
              .triedOn(SOME_TIME);
      case "try_strptime" -> Objects.requireNonNull(Rule.ofEngine(name)).triedOn(Exprs.literal(""));
      case "strptime" -> Rule.binary(TimeRules::read);
      case "date_add" ->
          new Rule(
              2,
              3,
              in ->
                  in.size() == 2
                      ? add(in.get(0), in.get(1), "day")
                      : add(in.get(2), in.get(1), Rule.word(in.get(0))));
      case "convert_timezone" -> new Rule(2, 3, TimeRules::changeZone);
      case "microseconds between" ->
          Rule.binary((end, start) -> difference(TimeUnits.MICROSECOND, start, end));
      case "microseconds in" ->
          Rule.binary((count, unit) -> length(count, TimeUnits.parse(Rule.word(unit))));
      case "epoch of difference" -> Rule.binary(TimeRules::epochOfDifference);
      case "from_unixtime" -> Rule.ofEngine("to_timestamp");
      case "dayofmonth" -> find("day");
      case "dayofweek" -> find("dow");
      case "dayofyear" -> find("doy");
      default -> ZonedRules.find(name);
    };
  }

  /** A date stays a date if the unit is a day or more. */
  static Expr add(Expr time, Expr count, String unitName) {
    TimeUnits unit = TimeUnits.parse(unitName);
    Expr sum = moved("date_add", unit, time, count);
    return time.type().equals(Type.DATE) && unit.isWholeDays() ? Exprs.cast(sum, Type.DATE) : sum;
  }

  /** Adds an interval to a time, with 24 hours for each day. */
  private static Expr addFixed(List<Expr> in) {
    return add(in.get(0), length(in.get(1), TimeUnits.parse(Rule.word(in.get(2)))), "microsecond");
  }

  private static Expr truncate(TimeUnits unit, Expr time) {
    return moved("date_trunc", unit, time);
  }

  /** Calls a function that gives a time of the kind that it takes, or a TIMESTAMP for a DATE. */
  private static Expr moved(String function, TimeUnits unit, Expr time, Expr... others) {
    boolean zoned = time.type().isZoned();
    List<Expr> operands = new ArrayList<>(List.of(others));
    operands.addFirst(zoned ? time : ZonedRules.local(having(unit, time)));
    Expr result = Rule.call(function + " " + unit + (zoned ? " zoned" : ""), operands);
    return time.type().kind() == Type.Kind.TIME ? Exprs.cast(result, Type.TIME) : result;
  }

  /** Refuses a TIME where a unit needs a date. */
  static Expr having(TimeUnits unit, Expr time) {
    if (unit.isWholeDays() && time.type().kind() == Type.Kind.TIME) {
      throw new IllegalArgumentException("Expected a date or a timestamp but got " + time.type());
    }
    return time;
  }

  /** Of a plain timestamp, this converts from the zone in some engines and to it in others. */
  private static Expr onClocksOf(Expr time, Expr zone) {
    if (!time.type().isZoned()) {
      throw new IllegalArgumentException(
          "Say which zone the time is in: write t AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin',"
              + " or convert_timezone('UTC', 'Europe/Berlin', t)");
    }
    return changeZone(List.of(zone, time));
  }

  private static Expr sequence(List<Expr> in) {
    List<Expr> ends = Coercion.unify(in.subList(0, 2));
    Type type = ends.getFirst().type();
    if (type.kind() != Type.Kind.TIMESTAMP
        && !(type.equals(Type.DATE) && TimeUnits.parse(Rule.word(in.get(3))).isWholeDays())) {
      throw new IllegalArgumentException(
          "A sequence of " + type + " by the " + Rule.word(in.get(3)) + " is not supported");
    }
    return new Expr.Call(
        TimeSequence.NAME,
        List.of(ends.get(0), ends.get(1), Rule.typed(in.get(2), Type.BIGINT), in.get(3)),
        Type.array(type));
  }

  /**
   * The operands are the time's zone, which is UTC if it is left out, another zone, and the time.
   */
  private static Expr changeZone(List<Expr> in) {
    Expr from = in.size() == 3 ? in.getFirst() : Exprs.literal("UTC");
    return Objects.requireNonNull(Rule.ofEngine("change zone"))
        .triedOn(SOME_TIME)
        .build()
        .apply(
            List.of(
                in.size() == 2
                    ? ZonedRules.inUtc(having(TimeUnits.DAY, in.getLast()))
                    : in.getLast(),
                from,
                in.get(in.size() - 2)));
  }

  private static Expr read(Expr text, Expr format) {
    // This refuses a bad constant format before the job is submitted.
    var _ = Scalars.apply("try_strptime", text, format);
    return Rule.call("strptime", text, format);
  }

  private static Expr length(Expr count, TimeUnits unit) {
    if (unit.micros() == 0) {
      throw new IllegalArgumentException("Months and years differ in length, so count days");
    }
    return Scalars.apply("*", count, Exprs.literal(unit.micros()));
  }

  /** The seconds between two times, or the epoch of a date less some days. */
  private static Expr epochOfDifference(Expr left, Expr right) {
    return right.type().isNumeric()
        ? Rule.call("epoch", Scalars.apply("-", left, right))
        : Scalars.apply("/", difference(TimeUnits.MICROSECOND, right, left), Exprs.literal(1e6));
  }

  private static Expr extract(String field, Expr time) {
    if (!FIELDS.contains(field)) {
      throw new IllegalArgumentException("The field '" + field + "' is not supported");
    }
    return Scalars.apply(field, time);
  }

  private static Expr difference(TimeUnits unit, Expr start, Expr end) {
    if (unit == TimeUnits.WEEK) {
      throw new IllegalArgumentException("Engines count weeks differently, so count days instead");
    }
    return Rule.call("date_diff " + unit, ZonedRules.onOneClock(unit, start, end));
  }
}
