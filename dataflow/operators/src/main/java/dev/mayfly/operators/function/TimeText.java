package dev.mayfly.operators.function;

import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.Locale;

/** Writes a time in a format such as {@code %Y-%m-%d}, with English names. */
final class TimeText {
  private TimeText() {}

  static String format(long micros, String format) {
    LocalDateTime time = TimeUnits.timeOf(micros);
    StringBuilder text = new StringBuilder();
    int at = 0;
    while (at < format.length()) {
      char next = format.charAt(at++);
      if (next == '%') {
        boolean padded = !format.startsWith("-", at);
        at += padded ? 0 : 1;
        text.append(field(time, at < format.length() ? format.charAt(at++) : ' ', padded));
      } else {
        text.append(next);
      }
    }
    return text.toString();
  }

  private static String field(LocalDateTime time, char letter, boolean padded) {
    int two = padded ? 2 : 0;
    int weekday = time.getDayOfWeek().getValue();
    return switch (letter) {
      case 'Y' -> digits(time.getYear(), 4);
      case 'y' -> digits(time.getYear() % 100, two);
      case 'G' -> digits(time.get(IsoFields.WEEK_BASED_YEAR), 4);
      case 'm' -> digits(time.getMonthValue(), two);
      case 'B' -> name(time.getMonth());
      case 'b' -> name(time.getMonth()).substring(0, 3);
      case 'V' -> digits(time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), two);
      case 'U' -> digits((time.getDayOfYear() + 6 - (weekday % 7)) / 7, two);
      case 'W' -> digits((time.getDayOfYear() + 7 - weekday) / 7, two);
      case 'd' -> digits(time.getDayOfMonth(), two);
      case 'j' -> digits(time.getDayOfYear(), padded ? 3 : 0);
      case 'A' -> name(time.getDayOfWeek());
      case 'a' -> name(time.getDayOfWeek()).substring(0, 3);
      case 'u' -> digits(weekday, 1);
      case 'w' -> digits(weekday % 7, 1);
      case 'H' -> digits(time.getHour(), two);
      case 'I' -> digits((time.getHour() + 11) % 12 + 1, two);
      case 'p' -> time.getHour() < 12 ? "AM" : "PM";
      case 'M' -> digits(time.getMinute(), two);
      case 'S' -> digits(time.getSecond(), two);
      case 'g' -> digits(time.get(ChronoField.MILLI_OF_SECOND), 3);
      case 'f' -> digits(time.get(ChronoField.MICRO_OF_SECOND), 6);
      case '%' -> "%";
      default -> throw new ArithmeticException("A format has no field %" + letter);
    };
  }

  private static String digits(int value, int width) {
    String digits = Integer.toString(Math.abs(value));
    return (value < 0 ? "-" : "") + "0".repeat(Math.max(0, width - digits.length())) + digits;
  }

  private static String name(Enum<?> value) {
    return value.name().charAt(0) + value.name().substring(1).toLowerCase(Locale.ROOT);
  }
}
