package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.TIMESTAMP;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.data.ZoneKeys;
import dev.mayfly.formats.value.Times;
import dev.mayfly.formats.value.ZoneOffsets;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Functions of instants in their zones, whose names end in {@code zoned}. A unit of a day or more
 * follows the zone's calendar, and a shorter one has its fixed length. One thread uses each.
 */
final class ZonedFunctions {
  private static final Type ZONED = Type.TIMESTAMP_WITH_TIME_ZONE;

  private final ZoneOffsets offsets = new ZoneOffsets();

  private ZonedFunctions() {}

  static @Nullable Definition find(String name) {
    String[] words = name.split(" ", -1);
    return new ZonedFunctions().define(words[0], words[1]);
  }

  private @Nullable Definition define(String name, String detail) {
    return switch (name) {
      case "key" -> keyOf(new Zones());
      case "at" ->
          Definition.of(
              ZONED,
              List.of(ZONED, BIGINT),
              (in, row, out) -> out.appendZoned(in[0].getLong(row), (int) in[1].getLong(row)));
      case "with" -> Definition.of(ZONED, List.of(TIMESTAMP, BIGINT), this::withZone);
      case "zone" ->
          Definition.of(
              BIGINT, List.of(ZONED), (in, row, out) -> out.appendLong(in[0].getZone(row)));
      case "offset" ->
          Definition.of(
              BIGINT,
              List.of(ZONED),
              (in, row, out) -> out.appendLong(offset(in[0], row) / TimeUnits.MINUTE.micros()));
      case "date_trunc" -> truncation(TimeUnits.parse(detail));
      case "date_add" -> addition(TimeUnits.parse(detail));
      case "text", "iso" ->
          Definition.of(
              VARCHAR,
              List.of(new Type(Type.Kind.valueOf(detail), Type.MAX_TIME_PRECISION, 0)),
              (in, row, out) -> out.appendString(text(in[0], row, name.equals("iso"))));
      default -> JodaTimes.find(name);
    };
  }

  private static Definition keyOf(Zones zones) {
    return Definition.of(
            BIGINT,
            List.of(VARCHAR),
            (in, row, out) -> out.appendLong(zones.key(in[0].getString(row))))
        .failing();
  }

  private long offset(Vector in, int row) {
    return offsets.at(in.getLong(row), in.getZone(row));
  }

  private void withZone(Vector[] in, int row, Vector out) {
    int zone = (int) in[1].getLong(row);
    out.appendZoned(offsets.instantInCast(in[0].getLong(row), zone), zone);
  }

  private Definition truncation(TimeUnits unit) {
    return Definition.of(
        ZONED,
        List.of(ZONED),
        (in, row, out) -> {
          long offset = offset(in[0], row);
          append(unit.truncate(in[0].getLong(row) + offset), offset, unit, in[0].getZone(row), out);
        });
  }

  private Definition addition(TimeUnits unit) {
    return Definition.of(
            ZONED,
            List.of(ZONED, BIGINT),
            (in, row, out) -> {
              long offset = offset(in[0], row);
              long sum = unit.add(in[0].getLong(row) + offset, in[1].getLong(row));
              append(TimeFunctions.inRange(sum), offset, unit, in[0].getZone(row), out);
            })
        .failing();
  }

  /** A time that clocks show twice keeps the offset of the one that it was computed from. */
  private void append(long local, long offset, TimeUnits unit, int zone, Vector out) {
    boolean keeps = !unit.isWholeDays() || offsets.at(local - offset, zone) == offset;
    out.appendZoned(keeps ? local - offset : offsets.instantInCast(local, zone), zone);
  }

  private String text(Vector in, int row, boolean iso) {
    long offset = offset(in, row);
    StringBuilder text = WrittenTime.write(in.getLong(row) + offset, in.type(), iso ? 'T' : ' ');
    if (in.type().isZoned()) {
      text.append(
          iso
              ? ZoneOffset.ofTotalSeconds((int) (offset / Times.MICROS_PER_SECOND)).getId()
              : " " + ZoneKeys.name(in.getZone(row)));
    }
    return text.toString();
  }
}
