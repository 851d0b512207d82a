package dev.mayfly.operators.function;

import dev.mayfly.api.data.ZoneKeys;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.Map;

/** Converts between time zones. It keeps the zones that it has met, so one thread uses it. */
public final class Zones {
  private static final int GREATEST_OFFSET = 14 * 3600;

  private final Map<String, Integer> keys = new HashMap<>();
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

  /** The {@linkplain ZoneKeys key} of a region or of an offset, as Trino spells them. */
  public int key(String name) {
    return keys.computeIfAbsent(name, Zones::findKey);
  }

  private static int findKey(String name) {
    try {
      int key = ZoneKeys.of(ZoneId.of(name));
      if (ZoneKeys.isOffset(key) && (Math.abs(key) > GREATEST_OFFSET || key % 60 != 0)) {
        throw unknown(name);
      }
      return key;
    } catch (DateTimeException e) {
      throw unknown(name);
    }
  }

  private static ArithmeticException unknown(String name) {
    return new ArithmeticException(
        "There is no time zone '%s'; write one such as 'Europe/Berlin' or 'UTC'".formatted(name));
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
        .orElseThrow(() -> unknown(name));
  }
}
