package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type.Kind;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.parquet.StoredType.Meaning;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.ExactNumbers;
import dev.mayfly.formats.value.Times;
import dev.mayfly.formats.value.ValueParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Map;
import java.util.UUID;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Turns a field's stored values into those of the declared column, exactly or not at all. */
final class Conversion {
  /** Timestamps within this need no check for infinity, and differences between them fit a long. */
  private static final long FAR_FROM_INFINITY = Long.MAX_VALUE / 2;

  private static final int MICROS_SCALE = 6;

  private static final long CALENDARS_AGREE_MICROS = OldCalendar.AGREES_FROM * Times.MICROS_PER_DAY;

  private final Column column;
  private final @Nullable String mismatch;
  private final @Nullable OldCalendar oldCalendar;
  private final boolean clamp;
  private final Kind kind;
  private final StoredType stored;
  private final boolean narrow;
  private final boolean int96;

  /** Whether stored bytes are the value, and no text of it. */
  private final boolean raw;

  private final boolean round;
  private final ValueParser parser;

  /** Stored numbers of at most this magnitude are already what a vector holds. None if negative. */
  private final long largestUnchanged;

  private final long leastUnchanged;

  /** Stored times from this one to the latest are finite, and mean the same in both calendars. */
  private final long earliestUsual;

  private final long latestUsual;

  /** The keys are those of the file's footer. */
  Conversion(
      SchemaElement element,
      StoredType stored,
      Column column,
      TableOptions options,
      Map<String, String> keys) {
    this.column = column;
    this.mismatch = stored.mismatch(column, options.inferred());
    this.oldCalendar = OldCalendar.of(element, stored.meaning(), keys);
    this.clamp = options.clampInfiniteTimes();
    // A file holds only the instant, which is read as one in UTC.
    this.kind =
        column.type().isZoned()
            ? Kind.TIMESTAMP
            : column.type().kind() == Kind.INTERVAL ? Kind.BIGINT : column.type().kind();
    this.raw =
        column.type().isBinary()
            && (kind == Kind.VARBINARY
                || (element.getType() == Type.FIXED_LEN_BYTE_ARRAY
                    && element.getType_length() == 2 * Long.BYTES));
    this.stored = stored;
    this.narrow = element.getType() == Type.INT32 || element.getType() == Type.FLOAT;
    this.int96 = element.getType() == Type.INT96;
    boolean times = stored.meaning() == Meaning.TIMESTAMP || stored.meaning() == Meaning.TIME;
    this.round = options.roundExcessDigits() || (times && options.cutsTimes());
    this.parser = ValueParser.of(column, options, false);
    boolean dates = stored.meaning() == Meaning.DATE;
    int digits = stored.meaning() == Meaning.TIMESTAMP ? stored.scale() : MICROS_SCALE;
    long perDay = dates ? 1 : Times.NANOS_PER_DAY / Decimals.powerOfTen(9 - digits);
    this.latestUsual =
        dates
            ? Integer.MAX_VALUE - 1
            : FAR_FROM_INFINITY / Decimals.powerOfTen(Math.max(0, MICROS_SCALE - digits));
    this.earliestUsual = oldCalendar == null ? -latestUsual : OldCalendar.AGREES_FROM * perDay;
    this.largestUnchanged =
        switch (stored.meaning()) {
          case BOOLEAN -> Long.MAX_VALUE;
          case EXACT, UNSIGNED -> stored.scale() == column.type().scale() ? largestExact() : -1;
          case FLOATING -> kind == Kind.DOUBLE && !narrow ? Long.MAX_VALUE : -1;
          case DATE -> kind == Kind.DATE ? latestUsual : -1;
          case TIMESTAMP -> kind == Kind.TIMESTAMP && digits == MICROS_SCALE ? latestUsual : -1;
          default -> -1;
        };
    this.leastUnchanged =
        switch (stored.meaning()) {
          case UNSIGNED -> 0;
          case DATE, TIMESTAMP -> largestUnchanged < 0 ? 0 : earliestUsual;
          default -> -largestUnchanged;
        };
  }

  /** Why no value can be read. A column that has only nulls can be read all the same. */
  @Nullable String mismatch() {
    return mismatch;
  }

  private long largestExact() {
    int precision = column.type().precision();
    return switch (kind) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> column.type().greatestInteger();
      case DECIMAL -> Decimals.powerOfTen(Math.min(precision, Decimals.LONG_DIGITS)) - 1;
      default -> -1;
    };
  }

  dev.mayfly.api.data.Type type() {
    return column.type();
  }

  boolean wantsNoValues() {
    return stored.meaning() == Meaning.UNREAD;
  }

  /** Whether stored bytes are already what a vector holds, if they are UTF-8. */
  boolean keepsText() {
    return stored.meaning() == Meaning.TEXT && kind == Kind.VARCHAR;
  }

  /**
   * Converts a vector of stored integers, flags or bits of floating-point numbers. If one is bad,
   * the vector is left with those before it.
   */
  void convertNumbers(Vector vector) {
    long[] values = vector.longs();
    int count = vector.size();
    if (leastUnchanged == -Long.MAX_VALUE || areUnchanged(values, count)) {
      return;
    }
    int done = 0;
    if (stored.meaning() == Meaning.TIMESTAMP && kind == Kind.TIMESTAMP) {
      done = rescaleTimes(values, count);
    } else if (stored.meaning() == Meaning.FLOATING && narrow && column.type().isFloating()) {
      for (; done < count; done++) {
        values[done] = Double.doubleToLongBits(Float.intBitsToFloat((int) values[done]));
      }
    }
    // Each value is read before its place is written.
    vector.resize(done);
    for (; done < count; done++) {
      appendNumber(values[done], vector);
    }
  }

  /**
   * Turns timestamps into microseconds for as long as they are usual and exact, and counts them.
   */
  private int rescaleTimes(long[] values, int count) {
    boolean nanos = stored.scale() > MICROS_SCALE;
    long factor = nanos ? 1 : Decimals.powerOfTen(MICROS_SCALE - stored.scale());
    for (int index = 0; index < count; index++) {
      long value = values[index];
      if (!isUsualTime(value) || (nanos && value % 1000 != 0 && !(round && value > 0))) {
        return index;
      }
      values[index] = nanos ? value / 1000 : value * factor;
    }
    return count;
  }

  private boolean isUsualTime(long value) {
    return value >= earliestUsual && value <= latestUsual;
  }

  /** Whether stored numbers keep their order when they are converted, up to and from this one. */
  boolean keepsOrderAt(long value) {
    return (stored.meaning() != Meaning.DATE && stored.meaning() != Meaning.TIMESTAMP)
        || isUsualTime(value);
  }

  private boolean areUnchanged(long[] values, int count) {
    long outside = largestUnchanged;
    for (int index = 0; index < count; index++) {
      outside |= (largestUnchanged - values[index]) | (values[index] - leastUnchanged);
    }
    return outside >= 0;
  }

  /** Fills an empty vector from values of one width, which a word may be read past. */
  void fillFromFixed(byte[] bytes, int from, int width, int count, Vector out) {
    int done = 0;
    if (stored.meaning() == Meaning.EXACT && width > 0 && width <= 2 * Long.BYTES) {
      out.resize(count);
      done = FixedValues.decimals(bytes, from, width, out.longs(), count);
      out.resize(done);
      convertNumbers(out);
    } else if (int96 && kind == Kind.TIMESTAMP) {
      out.resize(count);
      done = FixedValues.times(bytes, from, round, out.longs(), count);
      for (int index = 0; oldCalendar != null && index < done; index++) {
        done = out.longs()[index] < CALENDARS_AGREE_MICROS ? index : done;
      }
      out.resize(done);
    }
    for (; done < count; done++) {
      appendBytes(bytes, from + done * width, from + (done + 1) * width, out);
    }
  }

  private void appendNumber(long value, Vector out) {
    if (value <= largestUnchanged && value >= leastUnchanged) {
      out.appendLong(value);
      return;
    }
    switch (stored.meaning()) {
      case EXACT -> appendExact(BigDecimal.valueOf(value, stored.scale()), out);
      case UNSIGNED ->
          appendExact(new BigDecimal(Decimals.join(0, narrow ? value & 0xffffffffL : value)), out);
      case FLOATING ->
          appendFloating(
              narrow ? Float.intBitsToFloat((int) value) : Double.longBitsToDouble(value), out);
      case DATE, TIMESTAMP -> appendStoredTime(value, out);
      case TIME -> appendTimeOfDay(value, out);
      default -> throw unsuitable();
    }
  }

  private void appendTimeOfDay(long value, Vector out) {
    long nanosEach = Decimals.powerOfTen(9 - stored.scale());
    if (value < 0 || value >= Times.NANOS_PER_DAY / nanosEach) {
      throw new BadValueException(column, Long.toString(value), "is not within a day.");
    }
    out.appendLong(Times.micros(0, value * nanosEach, column, round));
  }

  /** DuckDB and PostgreSQL write an infinite time as the largest or least number of its width. */
  private void appendStoredTime(long value, Vector out) {
    long infinity = narrow ? Integer.MAX_VALUE : Long.MAX_VALUE;
    if (value == infinity || value <= -infinity) {
      out.appendLong(Times.infinite(value < 0, column, clamp));
    } else if (stored.meaning() == Meaning.DATE) {
      appendTime(value, 0, out);
    } else {
      long nanosEach = Decimals.powerOfTen(9 - stored.scale());
      long perDay = Times.NANOS_PER_DAY / nanosEach;
      appendTime(Math.floorDiv(value, perDay), Math.floorMod(value, perDay) * nanosEach, out);
    }
  }

  /** Appends text, a wide decimal, a UUID, a 16-bit float or a timestamp of 12 bytes. */
  void appendBytes(byte[] bytes, int from, int to, Vector out) {
    if (raw) {
      out.appendUtf8(bytes, from, to - from);
      return;
    }
    if (stored.meaning() == Meaning.TEXT) {
      parser.append(bytes, from, to, out);
      return;
    }
    if (stored.meaning() == Meaning.EXACT && to > from && to - from <= Long.BYTES) {
      long value = bytes[from];
      for (int index = from + 1; index < to; index++) {
        value = value << 8 | (bytes[index] & 0xff);
      }
      appendNumber(value, out);
      return;
    }
    ByteBuffer in = ByteBuffer.wrap(bytes, from, to - from);
    switch (stored.meaning()) {
      case EXACT ->
          appendExact(new BigDecimal(new BigInteger(bytes, from, to - from), stored.scale()), out);
      case FLOATING ->
          appendFloating(Float.float16ToFloat(in.order(ByteOrder.LITTLE_ENDIAN).getShort()), out);
      case BYTES -> out.appendUtf8(bytes, from, to - from);
      case UUID -> out.appendString(new UUID(in.getLong(), in.getLong()).toString());
      case TIMESTAMP -> {
        in.order(ByteOrder.LITTLE_ENDIAN);
        appendWideTime(in.getLong(), in.getInt(), out);
      }
      default -> throw unsuitable();
    }
  }

  /** An INT96 is a day's nanoseconds and its Julian number. Any other is one count since 1970. */
  private void appendWideTime(long low, int high, Vector out) {
    if (int96) {
      long day = high - FixedValues.JULIAN_DAY_OF_1970 + Math.floorDiv(low, Times.NANOS_PER_DAY);
      appendTime(day, Math.floorMod(low, Times.NANOS_PER_DAY), out);
      return;
    }
    BigInteger nanos = Decimals.join(high, low).multiply(BigInteger.TEN.pow(9 - stored.scale()));
    BigInteger perDay = BigInteger.valueOf(Times.NANOS_PER_DAY);
    BigInteger ofDay = nanos.mod(perDay);
    BigInteger day = nanos.subtract(ofDay).divide(perDay);
    if (day.bitLength() >= Integer.SIZE) {
      throw new BadValueException(column, day + " days since 1970", "is out of range.");
    }
    appendTime(day.longValue(), ofDay.longValue(), out);
  }

  private void appendExact(BigDecimal value, Vector out) {
    ExactNumbers.append(value, column, round, out);
  }

  // pandas stores an integer column that has nulls as doubles.
  private void appendFloating(double value, Vector out) {
    if (kind == Kind.DOUBLE) {
      out.appendDouble(value);
    } else if (kind == Kind.REAL) {
      if (Float.isInfinite((float) value) && Double.isFinite(value)) {
        throw new BadValueException(
            column, Double.toString(value), "is out of range. Declare the column DOUBLE.");
      } else if (!round && !fitsAFloat(value)) {
        throw new BadValueException(
            column,
            Double.toString(value),
            "has more digits than a REAL holds. Declare the column DOUBLE, or "
                + ExactNumbers.ROUNDING_ADVICE);
      }
      out.appendDouble((float) value);
    } else if (!(Math.abs(value) < (narrow ? 0x1p24 : ExactNumbers.INEXACT_DOUBLES))) {
      throw new BadValueException(
          column, Double.toString(value), "is not an exact number. Declare the column DOUBLE.");
    } else if (value == (int) value
        && column.type().isIntegral()
        && Math.abs((long) value) <= column.type().greatestInteger()) {
      out.appendLong((int) value);
    } else {
      String digits = narrow ? Float.toString((float) value) : Double.toString(value);
      appendExact(new BigDecimal(digits), out);
    }
  }

  /** Whether the nearest float is the same number, or is written as it is, like 0.1. */
  private static boolean fitsAFloat(double value) {
    float nearest = (float) value;
    return Double.compare(nearest, value) == 0
        || Double.parseDouble(Float.toString(nearest)) == value;
  }

  private void appendTime(long day, long nanoOfDay, Vector out) {
    if (oldCalendar == null || day >= OldCalendar.AGREES_FROM) {
      appendGregorian(day, nanoOfDay, out);
    } else {
      LocalDateTime meant =
          oldCalendar.meaningOf(LocalDate.ofEpochDay(day).atTime(LocalTime.ofNanoOfDay(nanoOfDay)));
      appendGregorian(meant.toLocalDate().toEpochDay(), meant.toLocalTime().toNanoOfDay(), out);
    }
  }

  private void appendGregorian(long day, long nanoOfDay, Vector out) {
    if (kind == Kind.TIMESTAMP) {
      out.appendLong(Times.micros(day, nanoOfDay, column, round));
    } else if (nanoOfDay == 0) {
      out.appendLong(day);
    } else {
      throw new BadValueException(
          column,
          LocalDate.ofEpochDay(day) + " " + LocalTime.ofNanoOfDay(nanoOfDay),
          "has a time of day. Declare the column TIMESTAMP.");
    }
  }

  private IllegalArgumentException unsuitable() {
    return new IllegalArgumentException("the values of " + column.name() + " don't suit its type");
  }
}
