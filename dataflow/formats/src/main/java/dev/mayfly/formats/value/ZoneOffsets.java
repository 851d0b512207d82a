package dev.mayfly.formats.value;

import dev.mayfly.api.data.ZoneKeys;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts between instants and the times that clocks show, all in microseconds. For each zone it
 * remembers the last span between two changes of clocks, so one thread uses it.
 */
public final class ZoneOffsets {
  /** No change of clocks has skipped or repeated more than a day. */
  private static final long MARGIN = 2 * Times.MICROS_PER_DAY;

  private static final class Span {
    final int zone;
    final ZoneRules rules;
    long from;
    long until;
    long offset;

    Span(int zone) {
      this.zone = zone;
      this.rules = ZoneKeys.zone(zone).getRules();
    }

    void moveTo(long instant) {
      Instant time = Instant.EPOCH.plus(instant, ChronoUnit.MICROS);
      ZoneOffsetTransition before = rules.previousTransition(time.plusNanos(1));
      ZoneOffsetTransition after = rules.nextTransition(time);
      from = before == null ? Long.MIN_VALUE : before.toEpochSecond() * Times.MICROS_PER_SECOND;
      until = after == null ? Long.MAX_VALUE : after.toEpochSecond() * Times.MICROS_PER_SECOND;
      offset = rules.getOffset(time).getTotalSeconds() * Times.MICROS_PER_SECOND;
    }
  }

  private final Map<Integer, Span> spans = new HashMap<>();
  private @Nullable Span last;

  /** How far a zone's clocks are ahead of UTC at an instant. */
  public long at(long instant, int zone) {
    if (ZoneKeys.isOffset(zone)) {
      return zone * Times.MICROS_PER_SECOND;
    }
    Span span = last != null && last.zone == zone ? last : spans.computeIfAbsent(zone, Span::new);
    last = span;
    if (instant < span.from || instant >= span.until) {
      span.moveTo(instant);
    }
    return span.offset;
  }

  /** What a zone's clocks show at an instant. */
  public long local(long instant, int zone) {
    return instant + at(instant, zone);
  }

  /**
   * As {@link #instant}, but a time that clocks show twice has the offset that held when those of
   * UTC showed it. That is Trino's choice in casts: mostly the later time east of Greenwich, and
   * the earlier one west of it.
   */
  public long instantInCast(long local, int zone) {
    long likely = local - at(local, zone);
    return local(likely, zone) == local ? likely : instant(local, zone);
  }

  /**
   * The first instant at which a zone's clocks show a time. One that they skip is moved forward by
   * the gap, so that {@link #local} does not give it back.
   */
  public long instant(long local, int zone) {
    long early = local - at(local - MARGIN, zone);
    if (local(early, zone) == local) {
      return early;
    }
    long late = local - at(early, zone);
    return local(late, zone) == local ? late : early;
  }
}
