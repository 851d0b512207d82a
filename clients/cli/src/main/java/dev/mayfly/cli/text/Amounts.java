package dev.mayfly.cli.text;

import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;

/** Numbers for people. */
public final class Amounts {
  private static final List<String> BYTE_UNITS = List.of("kB", "MB", "GB", "TB");

  private Amounts() {}

  /** Such as {@code 4.2 s}, {@code 3 min 05 s} or {@code 2 h 10 min}. */
  public static String seconds(double seconds) {
    long whole = Math.round(seconds);
    if (whole < 60) {
      return format("%.1f s", Math.max(0, seconds));
    }
    return whole < 3600
        ? format("%d min %02d s", whole / 60, whole % 60)
        : format("%d h %02d min", whole / 3600, whole / 60 % 60);
  }

  /** A time in Unix milliseconds, by this machine's zone. */
  public static String moment(long millis) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss")
        .withZone(ZoneId.systemDefault())
        .format(Instant.ofEpochMilli(millis));
  }

  /** Such as {@code 12 B} or {@code 3.0 GB}. */
  public static String bytes(long bytes) {
    if (bytes < 1000) {
      return bytes + " B";
    }
    int unit = Math.min(BYTE_UNITS.size(), (int) Math.log10((double) bytes) / 3);
    return format("%.1f %s", bytes / Math.pow(1000, unit), BYTE_UNITS.get(unit - 1));
  }

  /** A small job costs thousandths of a cent, and still gets two digits. */
  public static String dollars(double dollars) {
    int digits = dollars > 0 ? Math.max(2, 1 - (int) Math.floor(Math.log10(dollars))) : 2;
    return format("$%." + digits + "f", dollars).replaceFirst("(\\.\\d\\d+?)0+$", "$1");
  }

  /** Such as {@code 1 file} or {@code 1,200 files}. */
  public static String count(long count, String noun) {
    return format("%,d %s%s", count, noun, count == 1 ? "" : "s");
  }

  /** Formats the same way in every locale. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not on the class path.
  public static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
