package dev.mayfly.operators.function;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.Map;

/** Converts between time zones. It keeps the zones that it has met, so one thread uses it. */
final class Zones {
  private final Map<String, ZoneId> known = new HashMap<>();

  /** A time that clocks show twice is the later one, and one that they skip is moved forward. */
  long convert(long micros, String from, String to) {
    ZonedDateTime there =
        TimeUnits.timeOf(micros)
            .atZone(zone(from))
            .withLaterOffsetAtOverlap()
            .withZoneSameInstant(zone(to));
    long seconds = there.toLocalDateTime().toEpochSecond(ZoneOffset.UTC);
    return seconds * TimeUnits.SECOND.micros() + Math.floorMod(micros, TimeUnits.SECOND.micros());
  }

  private ZoneId zone(String name) {
    return known.computeIfAbsent(name, Zones::find);
  }

  /** Abbreviations name several zones, and engines disagree on the sign in {@code UTC+2}. */
  private static ZoneId find(String name) {
    return ZoneId.getAvailableZoneIds().stream()
        .filter(id -> id.equalsIgnoreCase(name) && id.matches(".*/.*|UTC|GMT"))
        .findAny()
        .map(ZoneId::of)
        .orElseThrow(
            () ->
                new ArithmeticException(
                    "There is no time zone '"
                        + name
                        + "'; write one such as 'Europe/Berlin' or 'UTC'"));
  }
}
