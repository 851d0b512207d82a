package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.DATE;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.function.TimeUnits;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions of dates and timestamps in Trino's dialect. */
final class TrinoTimes {
  private static final Pattern FIELD = Pattern.compile("(?s)%(.?)");

  /** The engine's spelling of each field of a format. */
  private static final Map<String, String> FIELDS =
      Map.ofEntries(
          Map.entry("Y", "%Y"),
          Map.entry("y", "%y"),
          Map.entry("x", "%G"),
          Map.entry("m", "%m"),
          Map.entry("c", "%-m"),
          Map.entry("M", "%B"),
          Map.entry("b", "%b"),
          Map.entry("v", "%V"),
          Map.entry("d", "%d"),
          Map.entry("e", "%-d"),
          Map.entry("j", "%j"),
          Map.entry("W", "%A"),
          Map.entry("a", "%a"),
          Map.entry("H", "%H"),
          Map.entry("k", "%-H"),
          Map.entry("h", "%I"),
          Map.entry("I", "%I"),
          Map.entry("l", "%-I"),
          Map.entry("p", "%p"),
          Map.entry("i", "%M"),
          Map.entry("s", "%S"),
          Map.entry("S", "%S"),
          Map.entry("T", "%H:%M:%S"),
          Map.entry("r", "%I:%M:%S %p"),
          Map.entry("%", "%%"));

  private TrinoTimes() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "day_of_week", "dow" -> Rule.ofEngine("isodow");
      case "day_of_year", "doy" -> Rule.ofEngine("doy");
      case "day_of_month" -> Rule.ofEngine("day");
      case "week_of_year" -> Rule.ofEngine("week");
      case "year_of_week", "yow" -> Rule.ofEngine("isoyear");
      case "last_day_of_month" -> Rule.ofEngine("last_day");
      case "extract" -> Rule.binary(TrinoTimes::extract);
      case "date_trunc" ->
          Rule.binary((unit, time) -> keepingDates(unit, time, Scalars.apply(name, unit, time)));
      case "+ interval" -> new Rule(3, 3, TrinoTimes::shift);
      case "date_add" -> new Rule(3, 3, TrinoTimes::add);
      case "date_diff" ->
          new Rule(
              3, 3, in -> difference(TimeUnits.parse(Rule.word(in.get(0))), in.get(1), in.get(2)));
      case "date_format" ->
          Rule.binary(
              (time, format) ->
                  Scalars.apply("strftime", TrinoCasts.inMilliseconds(time), format(format)));
      case "date_parse" -> Rule.binary(TrinoTimes::parse);
      default -> ClockRules.find(name);
    };
  }

  private static Expr extract(Expr field, Expr time) {
    String name = Rule.word(field);
    if (!name.matches("(year|week|day)\\w*|quarter|month|[dy]o[wy]|hour|minute|second")) {
      throw TrinoRules.unsupported("The field " + name);
    }
    return TrinoRules.apply(name, time);
  }

  /** Trino rounds the sum to the timestamp's declared precision, which the engine does not keep. */
  private static Expr add(List<Expr> in) {
    if (TimeUnits.parse(Rule.word(in.get(0))).compareTo(TimeUnits.SECOND) > 0) {
      throw TrinoRules.unsupported("A unit below a second");
    }
    return keepingDates(in.get(0), in.get(2), Scalars.apply("date_add", in));
  }

  private static Expr shift(List<Expr> in) {
    if (in.get(0).type().equals(DATE) && !TimeUnits.parse(Rule.word(in.get(2))).isWholeDays()) {
      throw TrinoRules.unsupported("Adding a unit below a day to a DATE");
    }
    return Scalars.apply("+ interval", in);
  }

  private static Expr keepingDates(Expr unit, Expr time, Expr result) {
    if (!time.type().equals(DATE)) {
      return result;
    } else if (!TimeUnits.parse(Rule.word(unit)).isWholeDays()) {
      throw new IllegalArgumentException("A DATE has no " + Rule.word(unit));
    }
    return Exprs.cast(result, DATE);
  }

  /** Counts whole units, between times that are cut to milliseconds. */
  private static Expr difference(TimeUnits unit, Expr start, Expr end) {
    Expr from = Rule.call("epoch_ms", start);
    Expr to = Rule.call("epoch_ms", end);
    if (unit == TimeUnits.MICROSECOND) {
      throw TrinoRules.unsupported("The unit microsecond");
    } else if (unit.micros() > 0) {
      return Scalars.apply("/", Scalars.apply("-", to, from), Exprs.literal(unit.micros() / 1000));
    }
    int months = unit == TimeUnits.YEAR ? 12 : unit == TimeUnits.QUARTER ? 3 : 1;
    return Scalars.apply("/", Rule.call("trino months", from, to), Exprs.literal(months));
  }

  /** The engines fill in an absent or short year differently, and weigh a weekday differently. */
  private static Expr parse(Expr text, Expr format) {
    Expr.Literal spelled = format(format);
    if (!String.valueOf(spelled.value()).matches("(?s)(?!.*%[yaA]).*%Y.*")) {
      throw TrinoRules.unsupported("A format with no %Y, or with a weekday,");
    }
    return Scalars.apply("strptime", text, spelled);
  }

  private static Expr.Literal format(Expr given) {
    if (!(given instanceof Expr.Literal literal && literal.value() instanceof String format)) {
      throw TrinoRules.unsupported("A format that is not a constant");
    }
    return new Expr.Literal(
        FIELD
            .matcher(format)
            .replaceAll(
                field -> {
                  String spelled = FIELDS.get(field.group(1));
                  if (spelled == null) {
                    throw TrinoRules.unsupported("The field " + field.group());
                  }
                  return spelled;
                }),
        VARCHAR);
  }
}
