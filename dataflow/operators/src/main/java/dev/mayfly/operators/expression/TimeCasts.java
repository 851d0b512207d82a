package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.data.ZoneKeys;
import dev.mayfly.formats.value.Times;
import dev.mayfly.formats.value.ZoneOffsets;
import dev.mayfly.operators.function.WrittenTime;
import dev.mayfly.operators.function.Zones;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;

/** Conversions between dates and times, and from and to their text. */
public final class TimeCasts {
  private TimeCasts() {}

  /** Rounds microseconds to a type's digits. A half goes to the later time. */
  public static long round(long micros, Type type) {
    if (type.precision() == Type.MAX_TIME_PRECISION) {
      return micros;
    }
    long step = Decimals.powerOfTen(Type.MAX_TIME_PRECISION - type.precision());
    return Math.floorDiv(micros + step / 2, step) * step;
  }

  /** Whether one type of date or time converts to another. */
  public static boolean exists(Type from, Type to) {
    return to.kind() == Type.Kind.TIME ? from.kind().hasSeconds() : from.hasDate() && to.hasDate();
  }

  /** The code for a cast that {@link #exists}. A time that has no zone gets the given one. */
  static ScalarFunction.OfRow ofRow(Type from, Type to, int zone) {
    if (from.isZoned() && to.isZoned()) {
      return (in, row, out) -> out.appendZoned(round(in[0].getLong(row), to), in[0].getZone(row));
    }
    ZoneOffsets offsets = new ZoneOffsets();
    return (in, row, out) -> {
      long local =
          from.kind() == Type.Kind.DATE
              ? Math.multiplyExact(in[0].getLong(row), Times.MICROS_PER_DAY)
              : offsets.local(in[0].getLong(row), in[0].getZone(row));
      append(to.isZoned() ? offsets.instantInCast(local, zone) : local, zone, out);
    };
  }

  private static void append(long micros, int zone, Vector out) {
    Type to = out.type();
    switch (to.kind()) {
      case DATE -> out.appendLong(Math.floorDiv(micros, Times.MICROS_PER_DAY));
      case TIME -> out.appendLong(Math.floorMod(round(micros, to), Times.MICROS_PER_DAY));
      case TIMESTAMP -> out.appendLong(round(micros, to));
      default -> out.appendZoned(round(micros, to), zone);
    }
  }

  /** Reads a TIME, or a TIMESTAMP WITH TIME ZONE, which is in the given zone if it names none. */
  static ScalarFunction.OfRow fromText(Type to, int zone) {
    ZoneOffsets offsets = new ZoneOffsets();
    Zones zones = new Zones();
    return (in, row, out) -> {
      WrittenTime time = WrittenTime.read(in[0].getString(row).strip(), to.hasDate());
      if (time == null || (time.zone() != null && !to.isZoned())) {
        throw Casts.unreadable(in[0].getString(row), to);
      }
      int key = time.zone() == null ? zone : zones.key(time.zone());
      append(
          to.isZoned() ? offsets.instant(time.microsFor(to), key) : time.microsFor(to), key, out);
    };
  }

  /** A time's text in the default dialect, whose fraction has no zeros at its end. */
  static String format(TemporalAccessor time) {
    String clock = DateTimeFormatter.ISO_LOCAL_TIME.format(time);
    return time instanceof LocalTime
        ? clock
        : LocalDate.from(time)
            + " "
            + clock
            + (time instanceof ZonedDateTime zoned
                ? " " + ZoneKeys.name(ZoneKeys.of(zoned.getZone()))
                : "");
  }
}
