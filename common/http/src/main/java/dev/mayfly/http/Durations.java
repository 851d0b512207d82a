package dev.mayfly.http;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as command lines and profiles spell them: 500ms, 1.5s, 10m, 6h, 7d. */
public final class Durations {
  private static final Pattern SPELLING =
      Pattern.compile("(\\d{1,18}(?:\\.\\d{1,9})?)(ms|s|m|h|d)");

  /** Leaves room to add a duration to a time in milliseconds. */
  private static final Duration LONGEST = Duration.ofDays(1_000_000_000);

  private Durations() {}

  /**
   * Reads a duration, to the millisecond.
   *
   * @throws IllegalArgumentException if the text is not one
   */
  public static Duration parse(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = SPELLING.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a duration like 500ms, 20s or 10m");
    }
    long unitMillis =
        switch (matcher.group(2)) {
          case "ms" -> 1;
          case "s" -> 1_000;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          default -> 86_400_000;
        };
    BigDecimal millis = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitMillis));
    if (millis.compareTo(BigDecimal.valueOf(LONGEST.toMillis())) > 0) {
      throw new IllegalArgumentException("'" + text + "' is over " + LONGEST.toDays() + " days");
    }
    return Duration.ofMillis(millis.longValue());
  }

  /** Spells a duration so that {@link #parse} reads it back. */
  public static String format(Duration duration) {
    long millis = duration.toMillis();
    if (millis % 1_000 != 0) {
      return millis + "ms";
    }
    if (millis % 3_600_000 == 0 && millis > 0) {
      return millis / 3_600_000 + "h";
    }
    return millis % 60_000 == 0 && millis > 0 ? millis / 60_000 + "m" : millis / 1_000 + "s";
  }
}
