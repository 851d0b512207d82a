package dev.mayfly.worker.lease;

import java.time.Duration;

/**
 * Arithmetic that {@link Duration} lacks, or does in {@code BigDecimal}, whose initializer costs a
 * cold JVM a tenth of its start.
 */
final class DurationMath {
  /** Later than any lifetime, yet safe to add to. */
  static final Duration NEVER = Duration.ofDays(10_000);

  private DurationMath() {}

  static Duration min(Duration a, Duration b) {
    return a.compareTo(b) <= 0 ? a : b;
  }

  static Duration max(Duration a, Duration b) {
    return a.compareTo(b) >= 0 ? a : b;
  }

  /** The upper bound wins if the bounds cross. */
  static Duration clamp(Duration value, Duration least, Duration most) {
    return min(max(value, least), most);
  }

  static Duration scale(Duration value, double factor) {
    return Duration.ofNanos((long) (value.toNanos() * factor));
  }

  static Duration part(Duration value, int parts) {
    return Duration.ofNanos(value.toNanos() / parts);
  }

  static boolean reached(Duration now, Duration moment) {
    return now.compareTo(moment) >= 0;
  }

  static double seconds(Duration value) {
    return value.toNanos() / 1e9;
  }

  static Duration ofSeconds(double seconds) {
    return Duration.ofNanos((long) (seconds * 1e9));
  }

  static String describe(Duration value) {
    return Math.round(seconds(value) * 10) / 10.0 + " s";
  }
}
