package dev.mayfly.operators.function;

import dev.mayfly.api.data.UnsupportedValueException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;

/** The calendar's and the clock's units. Each numbers its periods, which makes the rest easy. */
public enum TimeUnits {
  YEAR(12, 0),
  QUARTER(3, 0),
  MONTH(1, 0),
  WEEK(0, 604_800_000_000L),
  DAY(0, 86_400_000_000L),
  HOUR(0, 3_600_000_000L),
  MINUTE(0, 60_000_000),
  SECOND(0, 1_000_000),
  MILLISECOND(0, 1000),
  MICROSECOND(0, 1);

  /** 1970 began on a Thursday, and weeks begin on Monday. */
  private static final long FIRST_MONDAY = 4 * 86_400_000_000L;

  private final int months;
  private final long micros;

  TimeUnits(int months, long micros) {
    this.months = months;
    this.micros = micros;
  }

  /** Reads a name in any case, singular or plural, or throws IllegalArgumentException. */
  public static TimeUnits parse(String name) {
    for (TimeUnits unit : values()) {
      if (name.equalsIgnoreCase(unit.name()) || name.equalsIgnoreCase(unit.name() + "S")) {
        return unit;
      }
    }
    throw new IllegalArgumentException("The unit '" + name + "' is not supported");
  }

  /** Whether adding it to a date gives a date. */
  public boolean isWholeDays() {
    return compareTo(DAY) <= 0;
  }

  /** Its length, or zero for months and longer units. */
  public long micros() {
    return micros;
  }

  static LocalDate dateOf(long time) {
    return LocalDate.ofEpochDay(Math.floorDiv(time, DAY.micros));
  }

  static LocalDateTime timeOf(long time) {
    return dateOf(time).atTime(LocalTime.ofNanoOfDay(1000 * Math.floorMod(time, DAY.micros)));
  }

  static long midnight(LocalDate date) {
    return DAY.add(0, date.toEpochDay());
  }

  /** The number of the period that holds a time. */
  long period(long time) {
    if (months == 0) {
      return Math.floorDiv(time - FIRST_MONDAY, micros);
    }
    LocalDate date = dateOf(time);
    return Math.floorDiv(12L * date.getYear() + date.getMonthValue() - 1, months);
  }

  long truncate(long time) {
    long period = period(time);
    return months == 0
        ? period * micros + FIRST_MONDAY
        : midnight(LocalDate.of(0, 1, 1).plusMonths(period * months));
  }

  /** Counts whole units. A month from January 31 is complete on February's last day. */
  long wholeBetween(long start, long end) {
    if (months == 0) {
      return (end - start) / micros;
    } else if (end < start) {
      return -wholeBetween(/* start= */ end, /* end= */ start);
    }
    long count = MONTH.period(end) - MONTH.period(start);
    return (MONTH.add(start, count) > end ? count - 1 : count) / months;
  }

  /** Adding months keeps the day of the month, or takes the last if there is no such day. */
  long add(long time, long count) {
    try {
      if (months == 0) {
        return Math.addExact(time, Math.multiplyExact(count, micros));
      }
      LocalDate date = dateOf(time).plusMonths(Math.toIntExact(count) * (long) months);
      return midnight(date) + Math.floorMod(time, DAY.micros);
    } catch (ArithmeticException _) {
      UnsupportedValueException limit = TimeFunctions.outOfRange();
      // What overflows even a count of milliseconds is bad input to Trino too.
      throw months == 0 && Math.abs((double) count) * (double) micros / 1000 > 0x1p63
          ? new ArithmeticException(limit.getMessage())
          : limit;
    }
  }
}
