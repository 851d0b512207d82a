package dev.mayfly.operators.function;

import dev.mayfly.api.data.Type;
import dev.mayfly.formats.value.Times;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A time as SQL writes it, such as {@code 2027-01-04 12:00:00.250 Europe/Oslo}.
 *
 * @param micros since 1970 or since midnight, on the clocks of its zone. Finer digits are cut
 * @param fraction all the digits after the point
 */
public record WrittenTime(long micros, String fraction, @Nullable String zone) {
  private static final String CLOCK =
      "(?<hour>\\d\\d?):(?<minute>\\d\\d?)(?::(?<second>\\d\\d?)(?:\\.(?<fraction>\\d+))?)?";
  private static final String ZONE = "\\s*(?<zone>\\S.*)?";
  private static final Pattern TIME = Pattern.compile(CLOCK + ZONE);
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(?<year>[-+]?\\d{4,5})-(?<month>\\d\\d?)-(?<day>\\d\\d?)(?:[ T]" + CLOCK + ")?" + ZONE);

  /** Returns null if the text is no such time. */
  public static @Nullable WrittenTime read(String text, boolean withDate) {
    Matcher parts = (withDate ? TIMESTAMP : TIME).matcher(text);
    if (!parts.matches()) {
      return null;
    }
    String fraction = Objects.requireNonNullElse(parts.group("fraction"), "");
    try {
      long day =
          withDate
              ? TimeUnits.midnight(
                  LocalDate.of(number(parts, "year"), number(parts, "month"), number(parts, "day")))
              : 0;
      long seconds =
          LocalTime.of(number(parts, "hour"), number(parts, "minute"), number(parts, "second"))
              .toSecondOfDay();
      int micros = Integer.parseInt(fraction + "000000", 0, Type.MAX_TIME_PRECISION, 10);
      return new WrittenTime(
          day + seconds * Times.MICROS_PER_SECOND + micros, fraction, parts.group("zone"));
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static int number(Matcher parts, String name) {
    return parts.group(name) == null ? 0 : Integer.parseInt(parts.group(name));
  }

  /** Microseconds from which rounding to a type's digits is the only rounding. */
  public long microsFor(Type type) {
    int most = Type.MAX_TIME_PRECISION;
    return micros
        + (type.precision() == most && fraction.length() > most && fraction.charAt(most) >= '5'
            ? 1
            : 0);
  }

  /** Writes what clocks show, with exactly as many digits as its type has. */
  static StringBuilder write(long micros, Type type, char afterDate) {
    StringBuilder text = new StringBuilder(64);
    if (type.hasDate()) {
      text.append(TimeUnits.dateOf(micros)).append(afterDate);
    }
    long seconds = Math.floorMod(micros, Times.MICROS_PER_DAY) / Times.MICROS_PER_SECOND;
    twoDigits(seconds / 3600, text).append(':');
    twoDigits(seconds / 60 % 60, text).append(':');
    twoDigits(seconds % 60, text);
    String digits =
        Long.toString(Times.MICROS_PER_SECOND + Math.floorMod(micros, Times.MICROS_PER_SECOND));
    return type.precision() == 0 ? text : text.append('.').append(digits, 1, 1 + type.precision());
  }

  private static StringBuilder twoDigits(long number, StringBuilder text) {
    return text.append(number / 10).append(number % 10);
  }
}
