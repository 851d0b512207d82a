package dev.mayfly.formats.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.data.ZoneKeys;
import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalDate;

/** Spells values into a stream, through a fixed buffer, in the form that the parsers read first. */
public final class TextBuffer {
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);
  private static final long EIGHT_DIGITS = 100_000_000;

  private final OutputStream out;
  private final byte[] bytes = new byte[32 << 10];
  private final ZoneOffsets offsets = new ZoneOffsets();
  private int size;
  private final boolean namesZones;
  private long drained;

  public TextBuffer(OutputStream out) {
    this(out, false);
  }

  /** With {@code namesZones}, an instant ends in the name of its zone, and not in its offset. */
  public TextBuffer(OutputStream out, boolean namesZones) {
    this.out = out;
    this.namesZones = namesZones;
  }

  public boolean namesZones() {
    return namesZones;
  }

  /** Appends an ASCII character or one byte. */
  public void append(int b) throws IOException {
    if (size == bytes.length) {
      drain();
    }
    bytes[size++] = (byte) b;
  }

  public void append(byte[] source) throws IOException {
    append(source, 0, source.length);
  }

  public void append(byte[] source, int from, int to) throws IOException {
    int length = to - from;
    if (length > bytes.length - size) {
      drain();
      out.write(source, from, length);
      drained += length;
    } else {
      System.arraycopy(source, from, bytes, size, length);
      size += length;
    }
  }

  /** Appends a value that is neither null nor text. */
  public void appendValue(Vector vector, int row) throws IOException {
    long value = vector.isText() ? 0 : vector.getLong(row);
    switch (vector.type().kind()) {
      case BOOLEAN -> append(value == 0 ? FALSE : TRUE);
      case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL -> appendExact(vector, row);
      case DOUBLE -> append(Double.toString(vector.getDouble(row)).getBytes(UTF_8));
      case DATE -> appendDate(value);
      case TIMESTAMP -> appendTimestamp(value);
      case TIME -> appendTime(value);
      case INTERVAL -> append(Times.spellInterval(value).getBytes(UTF_8));
      case TIMESTAMP_WITH_TIME_ZONE -> appendZoned(value, vector.getZone(row));
      case REAL, VARBINARY, UUID -> append(String.valueOf(vector.get(row)).getBytes(UTF_8));
      case VARCHAR, JSON, ARRAY, MAP, ROW ->
          throw new IllegalArgumentException("Each format escapes text itself");
    }
  }

  private void appendExact(Vector vector, int row) throws IOException {
    long value = vector.getLong(row);
    int scale = vector.type().scale();
    if (vector.getHigh(row) != value >> 63
        || value == Long.MIN_VALUE
        || scale > Decimals.LONG_DIGITS) {
      append(vector.getDecimal(row).toPlainString().getBytes(UTF_8));
      return;
    }
    if (value < 0) {
      append('-');
      value = -value;
    }
    if (scale == 0) {
      appendDigits(value, 1);
    } else {
      appendDigits(value / Decimals.powerOfTen(scale), 1);
      append('.');
      appendDigits(value % Decimals.powerOfTen(scale), scale);
    }
  }

  private void appendDate(long days) throws IOException {
    LocalDate date = LocalDate.ofEpochDay(days);
    if (date.getYear() < 0 || date.getYear() > 9999) {
      append(date.toString().getBytes(UTF_8));
      return;
    }
    appendDigits(date.getYear(), 4);
    append('-');
    appendDigits(date.getMonthValue(), 2);
    append('-');
    appendDigits(date.getDayOfMonth(), 2);
  }

  private void appendTimestamp(long micros) throws IOException {
    appendDate(Math.floorDiv(micros, Times.MICROS_PER_DAY));
    append(' ');
    appendTime(micros);
  }

  private void appendZoned(long instant, int zone) throws IOException {
    long offset = offsets.at(instant, zone);
    appendTimestamp(instant + offset);
    String suffix =
        namesZones
            ? " " + ZoneKeys.name(zone)
            : offset == 0 ? "+00:00" : ZoneKeys.name((int) (offset / Times.MICROS_PER_SECOND));
    append(suffix.getBytes(UTF_8));
  }

  private void appendTime(long micros) throws IOException {
    long seconds = Math.floorMod(micros, Times.MICROS_PER_DAY) / Times.MICROS_PER_SECOND;
    appendDigits(seconds / 3600, 2);
    append(':');
    appendDigits(seconds / 60 % 60, 2);
    append(':');
    appendDigits(seconds % 60, 2);
    long fraction = Math.floorMod(micros, Times.MICROS_PER_SECOND);
    if (fraction != 0) {
      append('.');
      appendDigits(fraction, 6);
    }
  }

  /** Appends a number that is not negative, with zeros in front up to a width. */
  private void appendDigits(long value, int width) throws IOException {
    if (value >= EIGHT_DIGITS || width > Long.BYTES) {
      appendDigits(value / EIGHT_DIGITS, Math.max(1, width - Long.BYTES));
      appendDigits(value % EIGHT_DIGITS, Long.BYTES);
      return;
    }
    if (bytes.length - size < Long.BYTES) {
      drain();
    }
    long digits = Words.spread((int) value);
    int zeros = Math.min(Long.numberOfTrailingZeros(digits) >>> 3, Long.BYTES - width);
    Words.put(bytes, size, (digits + Words.ONES * '0') >>> (zeros * Byte.SIZE));
    size += Long.BYTES - zeros;
  }

  /** How many bytes have been appended. */
  public long length() {
    return drained + size;
  }

  /** Writes what is buffered to the stream. */
  public void drain() throws IOException {
    out.write(bytes, 0, size);
    drained += size;
    size = 0;
  }
}
