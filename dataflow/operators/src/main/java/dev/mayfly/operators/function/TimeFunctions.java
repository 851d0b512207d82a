package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.DATE;
import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.TIMESTAMP;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.value.Times;
import dev.mayfly.operators.expression.ScalarFunction;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Functions of dates and timestamps. Those that take a unit have it in their names, as in {@code
 * date_trunc MONTH}.
 */
public final class TimeFunctions {
  private static final List<Type> TIME = List.of(TIMESTAMP);

  /**
   * The years -9999 to 19999. They leave room beside 0001-01-01 and 9999-12-31, which stand for
   * open ends, and yet catch milliseconds that were taken for seconds.
   */
  private static final long EARLIEST = -377_705_116_800_000_000L;

  private static final long LATEST = 568_971_820_799_999_999L;

  private TimeFunctions() {}

  /** The function of that name, or null. */
  public static @Nullable Definition find(String name) {
    return switch (name) {
      case "year" -> ofDate(LocalDate::getYear);
      case "quarter" -> ofDate(date -> (date.getMonthValue() + 2) / 3);
      case "month" -> ofDate(LocalDate::getMonthValue);
      case "week" -> ofDate(date -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
      case "isoyear" -> ofDate(date -> date.get(IsoFields.WEEK_BASED_YEAR));
      case "day" -> ofDate(LocalDate::getDayOfMonth);
      case "dow" -> ofDate(date -> date.getDayOfWeek().getValue() % 7);
      case "isodow" -> ofDate(date -> date.getDayOfWeek().getValue());
      case "doy" -> ofDate(LocalDate::getDayOfYear);
      case "hour" -> ofTime(BIGINT, time -> Math.floorMod(time, 86_400_000_000L) / 3_600_000_000L);
      case "minute" -> ofTime(BIGINT, time -> Math.floorMod(time, 3_600_000_000L) / 60_000_000);
      case "second" -> ofTime(BIGINT, time -> Math.floorMod(time, 60_000_000L) / 1_000_000);
      case "epoch" -> ofTime(DOUBLE, time -> Double.doubleToLongBits((double) time / 1e6));
      case "epoch_ms" -> ofTime(BIGINT, time -> Math.floorDiv(time, 1000));
      case "time on first day" ->
          Definition.ofVectors(
              TIMESTAMP, List.of(Type.TIME), (in, rows, out) -> out.appendRange(in[0], 0, rows));
      case "epoch_us" -> ofTime(BIGINT, time -> time);
      case "last_day" ->
          ofTime(
              DATE,
              time -> TimeUnits.dateOf(time).withDayOfMonth(1).plusMonths(1).toEpochDay() - 1);
      case "make_date" ->
          Definition.of(DATE, List.of(BIGINT, BIGINT, BIGINT), TimeFunctions::makeDate).failing();
      case "to_timestamp" ->
          Definition.of(TIMESTAMP, List.of(DOUBLE), TimeFunctions::fromSeconds).failing();
      case "human_readable_seconds" ->
          Definition.of(VARCHAR, List.of(DOUBLE), TimeFunctions::inWords).failing();
      case "instant of seconds" ->
          Definition.of(
                  Type.TIMESTAMP_WITH_TIME_ZONE.withPrecision(3),
                  List.of(DOUBLE),
                  TimeFunctions::toInstant)
              .failing();
      case "strftime" ->
          Definition.of(
                  VARCHAR,
                  List.of(TIMESTAMP, VARCHAR),
                  (in, row, out) ->
                      out.appendString(TimeText.format(time(in[0], row), in[1].getString(row))))
              .failing();
      case "strptime", "try_strptime" -> reading(new TimeReading(), name.startsWith("try"));
      case "change zone" -> zoneChange(new Zones());
      case "milli of second" -> ofTime(BIGINT, time -> Math.floorMod(time, 1_000_000L) / 1000);
      default ->
          name.endsWith(" zoned") ? ZonedFunctions.find(name) : withUnit(name.split(" ", -1));
    };
  }

  private static @Nullable Definition withUnit(String[] words) {
    return words.length != 2
        ? null
        : switch (words[0]) {
          case "date_trunc" -> ofTime(TIMESTAMP, TimeUnits.parse(words[1])::truncate);
          case "date_diff" -> difference(TimeUnits.parse(words[1]));
          case "whole" -> whole(TimeUnits.parse(words[1]));
          case "date_add" -> addition(TimeUnits.parse(words[1]));
          default -> null;
        };
  }

  private static long time(Vector in, int row) {
    return in.type().kind() == Type.Kind.DATE
        ? Math.multiplyExact(in.getLong(row), TimeUnits.DAY.micros())
        : in.getLong(row);
  }

  private static Definition ofTime(Type result, LongUnaryOperator function) {
    // A null holds zero, which every such function takes.
    return Definition.ofVectors(
        result,
        TIME,
        (in, rows, out) -> {
          out.resize(rows);
          long[] values = out.longs();
          for (int row = 0; row < rows; row++) {
            values[row] = function.applyAsLong(time(in[0], row));
          }
          ScalarFunction.propagateNulls(in, rows, out);
        });
  }

  private static Definition ofDate(ToIntFunction<LocalDate> function) {
    return ofTime(BIGINT, time -> function.applyAsInt(TimeUnits.dateOf(time)));
  }

  /** Counts the boundaries that lie between two times. */
  private static Definition difference(TimeUnits unit) {
    return Definition.of(
        BIGINT,
        List.of(TIMESTAMP, TIMESTAMP),
        (in, row, out) ->
            out.appendLong(unit.period(time(in[1], row)) - unit.period(time(in[0], row))));
  }

  /** Counts whole units, between times that are cut to milliseconds. */
  private static Definition whole(TimeUnits unit) {
    return Definition.of(
        BIGINT,
        List.of(TIMESTAMP, TIMESTAMP),
        (in, row, out) ->
            out.appendLong(
                unit.wholeBetween(
                    TimeUnits.MILLISECOND.truncate(time(in[0], row)),
                    TimeUnits.MILLISECOND.truncate(time(in[1], row)))));
  }

  private static void inWords(Vector[] in, int row, Vector out) {
    if (!Double.isFinite(in[0].getDouble(row))) {
      throw new ArithmeticException(in[0].get(row) + " is no number of seconds");
    }
    long left = Math.round(Math.abs(in[0].getDouble(row)));
    StringJoiner words = new StringJoiner(", ").setEmptyValue("0 seconds");
    for (TimeUnits unit : EnumSet.range(TimeUnits.WEEK, TimeUnits.SECOND)) {
      long seconds = unit.micros() / Times.MICROS_PER_SECOND;
      long count = left / seconds;
      if (count > 0) {
        words.add(count + " " + unit.name().toLowerCase(Locale.ROOT) + (count > 1 ? "s" : ""));
      }
      left %= seconds;
    }
    out.appendString(words.toString());
  }

  private static void toInstant(Vector[] in, int row, Vector out) {
    long micros = Math.multiplyExact(Math.round(in[0].getDouble(row) * 1000), 1000);
    // Trino keeps an instant's milliseconds in 52 bits.
    if (Math.abs(micros / 1000) >> 51 != 0) {
      throw new ArithmeticException(in[0].get(row) + " seconds are too far from 1970");
    }
    out.appendLong(micros);
  }

  private static Definition addition(TimeUnits unit) {
    return Definition.of(
            TIMESTAMP,
            List.of(TIMESTAMP, BIGINT),
            (in, row, out) ->
                out.appendLong(inRange(unit.add(time(in[0], row), in[1].getLong(row)))))
        .failing();
  }

  private static Definition reading(TimeReading reading, boolean orNull) {
    return Definition.of(
            TIMESTAMP,
            List.of(Type.VARCHAR, Type.VARCHAR),
            (in, row, out) -> {
              OptionalLong time = reading.read(in[0].getString(row), in[1].getString(row));
              if (time.isPresent()) {
                out.appendLong(time.getAsLong());
              } else if (orNull) {
                out.appendNull();
              } else {
                throw new ArithmeticException(
                    ColumnNames.quote(in[0].getString(row))
                        + " is not a time in the format '"
                        + in[1].getString(row)
                        + "'");
              }
            })
        .failing();
  }

  private static Definition zoneChange(Zones zones) {
    return Definition.of(
            TIMESTAMP,
            List.of(TIMESTAMP, VARCHAR, VARCHAR),
            (in, row, out) ->
                out.appendLong(
                    inRange(
                        zones.convert(
                            time(in[0], row), in[1].getString(row), in[2].getString(row)))))
        .failing();
  }

  private static void fromSeconds(Vector[] in, int row, Vector out) {
    double micros = in[0].getDouble(row) * 1e6;
    out.appendLong(inRange(Double.isNaN(micros) ? Long.MAX_VALUE : (long) Math.rint(micros)));
  }

  private static void makeDate(Vector[] in, int row, Vector out) {
    try {
      LocalDate date =
          LocalDate.of(
              Math.toIntExact(in[0].getLong(row)),
              Math.toIntExact(in[1].getLong(row)),
              Math.toIntExact(in[2].getLong(row)));
      out.appendLong(inRange(TimeUnits.midnight(date)) / TimeUnits.DAY.micros());
    } catch (DateTimeException e) {
      throw new ArithmeticException(
          "There is no date " + in[0].get(row) + "-" + in[1].get(row) + "-" + in[2].get(row));
    }
  }

  static long inRange(long time) {
    if (time < EARLIEST || time > LATEST) {
      throw outOfRange();
    }
    return time;
  }

  static UnsupportedValueException outOfRange() {
    return new UnsupportedValueException("A date is outside the years -9999 to 19999");
  }
}
