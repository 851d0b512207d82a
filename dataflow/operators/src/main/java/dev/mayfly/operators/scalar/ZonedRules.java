package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.SessionZone;
import dev.mayfly.operators.function.TimeUnits;
import java.time.ZonedDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions that give a time its zone or ask for it. They mean the same in both dialects. */
final class ZonedRules {
  private static final Type ZONED = Type.TIMESTAMP_WITH_TIME_ZONE;

  private ZonedRules() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "at_timezone" -> Rule.binary((time, zone) -> at(zoned(time), key(zone)));
      case "with_timezone" ->
          Rule.binary(
              (time, zone) ->
                  withDigitsOf(
                      time, Rule.call("with zoned", Rule.typed(time, Type.TIMESTAMP), key(zone))));
      case "timezone_hour" ->
          Rule.unary(
              time -> Scalars.apply("/", Rule.call("offset zoned", time), Exprs.literal(60)));
      case "timezone_minute" ->
          Rule.unary(
              time -> Scalars.apply("%", Rule.call("offset zoned", time), Exprs.literal(60)));
      case "to_unixtime" -> Rule.unary(time -> Rule.call("epoch", inUtc(zoned(time))));
      default -> ClockRules.find(name);
    };
  }

  /** The key of a zone's name. A constant that names none is refused at once. */
  static Expr key(Expr name) {
    Expr key = Rule.call("key zoned", name);
    return name instanceof Expr.Literal ? Coercion.constant(key, key.type()) : key;
  }

  /** The same instant in the zone of a key. */
  static Expr at(Expr instant, Expr key) {
    return withDigitsOf(instant, Rule.call("at zoned", instant, key));
  }

  /** Gives a time as many digits as another has. */
  static Expr withDigitsOf(Expr model, Expr time) {
    return Coercion.isUntyped(model)
        ? time
        : Exprs.cast(time, time.type().withPrecision(model.type().precision()));
  }

  /** A date or a timestamp as an instant, in the session's zone if it has none. */
  static Expr zoned(Expr time) {
    Expr typed = Coercion.toward(time, ZONED);
    return Rule.typed(
        typed, ZONED.withPrecision(typed.type().hasDate() ? typed.type().precision() : 0));
  }

  /** What the clocks show, as a TIMESTAMP or a DATE. A TIME is on the first day of 1970. */
  static Expr local(Expr time) {
    if (time.type().kind() == Type.Kind.TIME) {
      return Rule.call("time on first day", time);
    }
    return time.type().isZoned() ? Exprs.cast(time, Type.TIMESTAMP) : time;
  }

  /** The same, but an instant as the clocks of UTC show it. */
  static Expr inUtc(Expr time) {
    return local(time.type().isZoned() ? Rule.call("at zoned", time, Exprs.literal(0)) : time);
  }

  /**
   * Two times on one clock, for counting units between them. Days are those of the first's zone.
   */
  static List<Expr> onOneClock(TimeUnits unit, Expr start, Expr end) {
    if (!start.type().isZoned() && !end.type().isZoned()) {
      List<Expr> times = List.of(start, end);
      boolean ofDay = times.stream().anyMatch(each -> each.type().kind() == Type.Kind.TIME);
      return ofDay
          ? Coercion.unify(times).stream().map(each -> local(TimeRules.having(unit, each))).toList()
          : times;
    }
    Expr first = zoned(start);
    return unit.isWholeDays()
        ? List.of(local(first), local(at(zoned(end), Rule.call("zone zoned", first))))
        : List.of(inUtc(first), inUtc(zoned(end)));
  }

  /**
   * Turns a constant instant into the session's local time if it is compared with such times, so
   * that their bounds can still skip files. Near a change of clocks, that would change the answer.
   */
  static Expr comparableWith(Type other, Expr time) {
    if (other.isZoned()
        || !(time instanceof Expr.Literal literal
            && literal.value() instanceof ZonedDateTime given)) {
      return time;
    }
    ZonedDateTime here = given.withZoneSameInstant(SessionZone.get());
    ZoneOffsetTransition change =
        here.getZone().getRules().nextTransition(here.minusDays(2).toInstant());
    return change == null || change.getInstant().isAfter(here.plusDays(2).toInstant())
        ? Exprs.literal(here.toLocalDateTime())
        : time;
  }
}
