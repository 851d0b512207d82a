package dev.mayfly.formats.value;

import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Locale;

/** Arithmetic on TIMESTAMP's microseconds since 1970. */
public final class Times {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  public static final long NANOS_PER_DAY = MICROS_PER_DAY * 1000;

  private Times() {}

  /** Returns a timestamp, or throws {@link BadValueException} if the type can't hold it. */
  public static long micros(long day, long nanoOfDay, Column column, boolean round) {
    if (nanoOfDay % 1000 != 0 && !round) {
      throw new BadValueException(
          column,
          LocalDate.ofEpochDay(day) + " " + LocalTime.ofNanoOfDay(nanoOfDay),
          "is finer than a microsecond. To drop the extra digits, " + ExactNumbers.ROUNDING_ADVICE);
    }
    try {
      return Math.addExact(Math.multiplyExact(day, MICROS_PER_DAY), nanoOfDay / 1000);
    } catch (ArithmeticException e) {
      throw new BadValueException(column, day + " days from 1970", "is out of range.");
    }
  }

  /** Returns the first or last DATE or TIMESTAMP of the years 1 to 9999, if the table allows it. */
  public static long infinite(boolean negative, Column column, boolean clamp) {
    if (!clamp) {
      throw new BadValueException(
          column,
          negative ? "-infinity" : "infinity",
          "is not a time that Mayfly can hold. To read infinite times as 0001-01-01 and the end of"
              + " 9999-12-31, set the table option infinite_times = 'clamp'.");
    }
    long perDay = column.type().equals(Type.DATE) ? 1 : MICROS_PER_DAY;
    return negative
        ? LocalDate.of(1, 1, 1).toEpochDay() * perDay
        : LocalDate.of(10_000, 1, 1).toEpochDay() * perDay - 1;
  }

  /** An interval as Trino spells it, with three more digits if it has a part of a millisecond. */
  public static String spellInterval(long micros) {
    long ofDay = Math.abs(micros % MICROS_PER_DAY);
    long seconds = ofDay / MICROS_PER_SECOND;
    String text =
        String.format(
            Locale.ROOT,
            "%s%d %02d:%02d:%02d.%06d",
            micros < 0 ? "-" : "",
            Math.abs(micros / MICROS_PER_DAY),
            seconds / 3600,
            seconds / 60 % 60,
            seconds % 60,
            ofDay % MICROS_PER_SECOND);
    return ofDay % 1000 == 0 ? text.substring(0, text.length() - 3) : text;
  }
}
