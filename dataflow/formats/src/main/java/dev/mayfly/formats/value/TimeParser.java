package dev.mayfly.formats.value;

import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type.Kind;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableOptions;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads DATE and TIMESTAMP: ISO 8601, or only the table's pattern if it has one. */
final class TimeParser extends ValueParser {
  private static final int DATE_LENGTH = "2027-01-05".length();
  private static final int SECONDS_LENGTH = "2027-01-05 13:00:00".length();
  private static final int MICROS_LENGTH = "2027-01-05 13:00:00.123456".length();

  private static final String ZONE_ADVICE =
      " If its zone's name is unknown or has several meanings, as CST and IST do, set time_zones,"
          + " such as 'CST=-06:00'.";

  private static final String QUOTED = "'[^']*'";

  /** A literal in quotes, or a year of one letter with no padding. */
  private static final Pattern LONE_YEAR = Pattern.compile(QUOTED + "|(?<![pyu])([yu])(?![yu])");

  private static final int CENTURY = 2000;

  /** Makes a sum of fields negative, and can't overflow in one. */
  private static final int NOT_DIGITS = -1_000_000;

  private final boolean dateOnly;
  private final boolean round;
  private final boolean clamp;
  private final @Nullable String pattern;
  private final @Nullable ZoneNames zones;
  private @Nullable DateTimeFormatter formatter;

  TimeParser(Column column, TableOptions options) {
    super(column);
    this.dateOnly = column.type().kind() == Kind.DATE;
    this.round = options.roundExcessDigits();
    this.clamp = options.clampInfiniteTimes();
    this.pattern = dateOnly ? options.dateFormat() : options.timestampFormat();
    this.zones =
        pattern != null && ZoneNames.areIn(pattern) ? new ZoneNames(options.zones()) : null;
  }

  @Override
  public boolean appendUsual(byte[] bytes, int from, int to, Vector vector) {
    if (pattern != null
        || to - from < DATE_LENGTH
        || bytes[from + 4] != '-'
        || bytes[from + 7] != '-') {
      return false;
    }
    int year = digits(bytes, from, 4);
    int month = digits(bytes, from + 5, 2);
    int day = digits(bytes, from + 8, 2);
    if (year < 0
        || month < 1
        || month > 12
        || day < 1
        || day > Month.of(month).length(Year.isLeap(year))) {
      return false;
    }
    long micros = to - from == DATE_LENGTH ? 0 : dateOnly ? -1 : timeOfDay(bytes, from, to);
    if (micros < 0) {
      return false;
    }
    long days = LocalDate.of(year, month, day).toEpochDay();
    vector.appendLong(dateOnly ? days : days * Times.MICROS_PER_DAY + micros);
    return true;
  }

  /** Returns microseconds since midnight, or -1 for any other spelling. */
  private static long timeOfDay(byte[] bytes, int from, int to) {
    int length = to - from - (bytes[to - 1] == 'Z' ? 1 : 0);
    if (length < SECONDS_LENGTH
        || length > MICROS_LENGTH
        || (bytes[from + 10] != ' ' && bytes[from + 10] != 'T')
        || bytes[from + 13] != ':'
        || bytes[from + 16] != ':'
        || (length > SECONDS_LENGTH && bytes[from + SECONDS_LENGTH] != '.')) {
      return -1;
    }
    int hour = digits(bytes, from + 11, 2);
    int minute = digits(bytes, from + 14, 2);
    int second = digits(bytes, from + 17, 2);
    long micros = 0;
    for (int at = SECONDS_LENGTH + 1; at < MICROS_LENGTH; at++) {
      micros = micros * 10 + (at < length ? digits(bytes, from + at, 1) : 0);
    }
    boolean valid =
        (hour | minute | second | micros) >= 0 && hour < 24 && minute < 60 && second < 60;
    return valid ? (hour * 3600L + minute * 60L + second) * Times.MICROS_PER_SECOND + micros : -1;
  }

  private static int digits(byte[] bytes, int from, int count) {
    int value = 0;
    for (int index = from; index < from + count; index++) {
      int digit = bytes[index] - '0';
      if (digit < 0 || digit > 9) {
        return NOT_DIGITS;
      }
      value = value * 10 + digit;
    }
    return value;
  }

  @Override
  void appendOther(String text, Vector vector) {
    if (text.equals("infinity") || text.equals("-infinity")) {
      vector.appendLong(Times.infinite(text.startsWith("-"), column, clamp));
      return;
    }
    LocalDateTime time;
    try {
      time = parse(text);
    } catch (DateTimeException e) {
      String option = dateOnly ? "date_format" : "timestamp_format";
      String clock = dateOnly ? "" : " HH:mm:ss";
      throw unreadable(
          text,
          pattern == null
              ? "is not a real date written as yyyy-MM-dd%s. Set the table option %s, such as 'dd/MM/yyyy%1$s' or 'M/d/yyyy%1$s'."
                  .formatted(clock, option)
              : "does not match the table option %s = '%s'.%s"
                  .formatted(option, pattern, zones == null ? "" : ZONE_ADVICE));
    }
    LocalTime clock = time.toLocalTime();
    if (dateOnly) {
      if (!clock.equals(LocalTime.MIDNIGHT)) {
        throw refusal(text, "has a time of day, or is in another zone. Declare it TIMESTAMP.");
      }
      vector.appendLong(time.toLocalDate().toEpochDay());
    } else {
      vector.appendLong(
          Times.micros(time.toLocalDate().toEpochDay(), clock.toNanoOfDay(), column, round));
    }
  }

  private LocalDateTime parse(String text) {
    if (formatter == null) {
      formatter = newFormatter();
    }
    TemporalAccessor parsed = formatter.parse(zones == null ? text : zones.replaceIn(text));
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (time == null
        && Arrays.stream(ChronoField.values())
            .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field))) {
      throw new DateTimeException("The pattern gives only part of a time, as hh without a does");
    }
    LocalDateTime local = LocalDate.from(parsed).atTime(time == null ? LocalTime.MIDNIGHT : time);
    ZoneId zone = parsed.query(TemporalQueries.zone());
    if (time == null && zone != null && !dateOnly) {
      return LocalDateTime.ofInstant(
          local.toLocalDate().atStartOfDay(zone).toInstant(), ZoneOffset.UTC);
    } else if (!parsed.isSupported(ChronoField.INSTANT_SECONDS)) {
      return local;
    }
    long seconds = parsed.getLong(ChronoField.INSTANT_SECONDS);
    return LocalDateTime.ofEpochSecond(
        seconds, local.get(ChronoField.NANO_OF_SECOND), ZoneOffset.UTC);
  }

  private DateTimeFormatter newFormatter() {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    if (pattern != null) {
      // Strict resolving takes yyyy only together with an era.
      append(ZoneNames.withoutNames(pattern), builder).parseDefaulting(ChronoField.ERA, 1);
    } else {
      builder
          .appendPattern("uuuu-M-d[['T'][ ]H:mm[:ss")
          .optionalStart()
          .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
          .optionalEnd()
          .optionalEnd()
          .appendPattern("[ ][XXXXX][XX][X]['UTC']");
    }
    return builder.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
  }

  /**
   * The JDK counts two digits from 2000 only for {@code yy}, and reads {@code y} as the year 26.
   */
  private static DateTimeFormatterBuilder append(String pattern, DateTimeFormatterBuilder builder) {
    // Beside an era, a year is written in full.
    boolean hasEra = pattern.replaceAll(QUOTED, "").contains("G");
    int done = 0;
    for (Matcher found = LONE_YEAR.matcher(pattern); !hasEra && found.find(); ) {
      if (found.group(1) != null) {
        ChronoField year = found.group(1).equals("y") ? ChronoField.YEAR_OF_ERA : ChronoField.YEAR;
        builder.appendPattern(pattern.substring(done, found.start()));
        builder.appendValueReduced(year, 2, 4, CENTURY);
        done = found.end();
      }
    }
    return builder.appendPattern(pattern.substring(done));
  }
}
