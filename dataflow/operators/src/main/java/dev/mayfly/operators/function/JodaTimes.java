package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.data.ZoneKeys;
import dev.mayfly.formats.value.ZoneOffsets;
import dev.mayfly.operators.expression.ScalarFunction;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.joda.time.DateTimeZone;
import org.joda.time.chrono.ISOChronology;
import org.joda.time.format.DateTimeFormat;
import org.joda.time.format.DateTimeFormatter;
import org.joda.time.format.DateTimeFormatterBuilder;
import org.joda.time.format.DateTimeParserBucket;
import org.joda.time.format.ISODateTimeFormat;
import org.joda.time.tz.FixedDateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes times with Joda-Time, since Trino's patterns are that library's. Offsets still
 * come from the JDK's rules. It keeps its last pattern, so one thread uses it.
 */
final class JodaTimes {
  private static final Type ZONED = Type.TIMESTAMP_WITH_TIME_ZONE;

  private final ZoneOffsets offsets = new ZoneOffsets();
  private final Zones zones = new Zones();
  private final Function<String, DateTimeFormatter> compiler;
  private String pattern = "";
  private @Nullable DateTimeFormatter formatter;

  private JodaTimes(Function<String, DateTimeFormatter> compiler) {
    this.compiler = compiler;
  }

  /** Each takes a time or its text, and a pattern. */
  static @Nullable Definition find(String name) {
    return switch (name) {
      case "format_datetime" -> new JodaTimes(DateTimeFormat::forPattern).writing();
      case "format_local" -> new JodaTimes(JodaTimes::withoutZone).writing();
      case "date_format" -> new JodaTimes(JodaTimes::withPercents).writing();
      case "parse_datetime" -> new JodaTimes(DateTimeFormat::forPattern).reading();
      case "date_parse" -> new JodaTimes(JodaTimes::withPercents).reading();
      case "from_iso8601_timestamp" ->
          new JodaTimes(_ -> ISODateTimeFormat.dateTimeParser()).reading();
      case "from_iso8601_date" ->
          new JodaTimes(_ -> ISODateTimeFormat.dateElementParser()).reading();
      default -> null;
    };
  }

  private Definition writing() {
    return Definition.of(VARCHAR, List.of(ZONED, VARCHAR), refusing(this::write)).failing();
  }

  /** The third operand is the key of the zone of a text that names none. */
  private Definition reading() {
    return Definition.of(
            ZONED.withPrecision(3), List.of(VARCHAR, VARCHAR, BIGINT), refusing(this::read))
        .failing();
  }

  private static ScalarFunction.OfRow refusing(ScalarFunction.OfRow code) {
    return (in, row, out) -> {
      try {
        code.apply(in, row, out);
      } catch (IllegalArgumentException | UnsupportedOperationException e) {
        throw new ArithmeticException(e.getMessage());
      }
    };
  }

  private DateTimeFormatter formatter(String given) {
    if (formatter == null || !pattern.equals(given)) {
      formatter =
          compiler
              .apply(given)
              .withLocale(Locale.ENGLISH)
              .withChronology(ISOChronology.getInstanceUTC());
      pattern = given;
    }
    return formatter;
  }

  private void write(Vector[] in, int row, Vector out) {
    DateTimeFormatter chosen = formatter(in[1].getString(row));
    long millis = Math.floorDiv(in[0].getLong(row), 1000);
    int zone = in[0].getZone(row);
    int offset = (int) (offsets.at(in[0].getLong(row), zone) / 1000);
    if (zone == 0 || (pattern.indexOf('z') < 0 && pattern.indexOf('Z') < 0)) {
      out.appendString(chosen.print(millis + offset));
      return;
    }
    int standard =
        1000
            * ZoneKeys.zone(zone)
                .getRules()
                .getStandardOffset(Instant.ofEpochMilli(millis))
                .getTotalSeconds();
    String name = ZoneKeys.name(zone);
    out.appendString(
        chosen.withZone(new FixedDateTimeZone(name, name, offset, standard)).print(millis));
  }

  private void read(Vector[] in, int row, Vector out) {
    DateTimeFormatter chosen = formatter(in[1].getString(row));
    String text = in[0].getString(row);
    var fields =
        new DateTimeParserBucket(
            0, chosen.getChronology(), Locale.ENGLISH, null, chosen.getDefaultYear());
    long micros = TimeUnits.MILLISECOND.add(0, fields.parseMillis(chosen.getParser(), text));
    Integer offset = fields.getOffsetInteger();
    if (offset != null) {
      out.appendZoned(micros, zones.key(DateTimeZone.forOffsetMillis(offset).getID()));
      return;
    }
    boolean named = (pattern.contains("ZZZ") || pattern.contains("z")) && hasZone(pattern);
    int zone = named ? zones.key(fields.getZone().getID()) : (int) in[2].getLong(row);
    long local = micros + 1000L * fields.getZone().getOffset(micros / 1000);
    long instant = offsets.instant(local, zone);
    if (offsets.local(instant, zone) != local) {
      throw new ArithmeticException(
          "The clocks of " + ZoneKeys.name(zone) + " skip '" + text + "'");
    }
    out.appendZoned(instant, zone);
  }

  private static boolean hasZone(String pattern) {
    return pattern.replaceAll("'[^']*'", "").matches("(?is).*z.*");
  }

  private static DateTimeFormatter withoutZone(String pattern) {
    if (hasZone(pattern)) {
      throw new IllegalArgumentException(
          "A TIMESTAMP has no zone for the pattern '" + pattern + "'");
    }
    return DateTimeFormat.forPattern(pattern);
  }

  /** Compiles a pattern in MySQL's style, such as {@code %Y-%m-%d}. */
  private static DateTimeFormatter withPercents(String pattern) {
    var builder = new DateTimeFormatterBuilder();
    boolean isField = false;
    for (int at = 0; at < pattern.length(); at++) {
      char next = pattern.charAt(at);
      if (isField) {
        appendField(next, builder);
      } else if (next != '%') {
        builder.appendLiteral(next);
      }
      isField = !isField && next == '%';
    }
    return builder.toFormatter();
  }

  private static void appendField(char letter, DateTimeFormatterBuilder builder) {
    switch (letter) {
      case 'Y' -> builder.appendYear(4, 4);
      case 'y' -> builder.appendTwoDigitYear(2020);
      case 'x' -> builder.appendWeekyear(4, 4);
      case 'M' -> builder.appendMonthOfYearText();
      case 'b' -> builder.appendMonthOfYearShortText();
      case 'm', 'c' -> builder.appendMonthOfYear(letter == 'm' ? 2 : 1);
      case 'v' -> builder.appendWeekOfWeekyear(2);
      case 'j' -> builder.appendDayOfYear(3);
      case 'd', 'e' -> builder.appendDayOfMonth(letter == 'd' ? 2 : 1);
      case 'W' -> builder.appendDayOfWeekText();
      case 'a' -> builder.appendDayOfWeekShortText();
      case 'H', 'k' -> builder.appendHourOfDay(letter == 'H' ? 2 : 1);
      case 'h', 'I', 'l' -> builder.appendClockhourOfHalfday(letter == 'l' ? 1 : 2);
      case 'p' -> builder.appendHalfdayOfDayText();
      case 'i' -> builder.appendMinuteOfHour(2);
      case 's', 'S' -> builder.appendSecondOfMinute(2);
      case 'f' -> builder.appendFractionOfSecond(6, 9);
      case 'T' -> builder.appendPattern("HH:mm:ss");
      case 'r' -> builder.appendPattern("hh:mm:ss a");
      case 'D', 'U', 'u', 'V', 'w', 'X' ->
          throw new IllegalArgumentException("The field %" + letter + " is not supported");
      default -> builder.appendLiteral(letter);
    }
  }
}
