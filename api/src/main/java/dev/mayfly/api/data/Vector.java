package dev.mayfly.api.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable, reusable column of values. Not thread-safe while it is written.
 *
 * <p>A VARCHAR is UTF-8 in {@link #bytes}, from {@code offsets[row]} to {@code offsets[row + 1]}.
 * Every other type is one element of {@link #longs}: 0 or 1, an integer, a double's bits, a
 * decimal's unscaled value, days since 1970 or microseconds since 1970. Decimals that outgrow a
 * long also have {@link #highs}. A null holds zero or the empty string.
 *
 * <p>Fill it with the append methods, or call {@link #resize} and write into {@link #longs}. Arrays
 * may be longer than {@link #size}, and are replaced when the vector grows.
 *
 * <p>A VARCHAR vector may instead {@link #pick} rows of a {@link Source}. It copies their text when
 * something first needs that, so until then reading it counts as writing.
 */
public final class Vector {
  /** Strings in a form of their own, such as a dictionary, that some operators can use as it is. */
  public interface Source {
    /** Appends the rows {@code rows[0..count)}. */
    void appendTo(Vector out, int[] rows, int count);
  }

  /** The spare bytes after a VARCHAR vector's text, so that any value can be read in words. */
  public static final int PADDING = 16;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final long MICROS_PER_SECOND = 1_000_000;

  private final Type type;
  private final boolean text;
  private int size;
  private int capacity;
  private long[] longs = {};
  private int[] offsets = {0};
  private byte[] bytes;
  private boolean @Nullable [] nulls;
  private long @Nullable [] highs;
  private @Nullable Source picked;
  private int[] picks = {};

  public Vector(Type type) {
    this.type = type;
    this.text = type.kind() == Type.Kind.VARCHAR;
    this.bytes = new byte[text ? PADDING : 0];
  }

  public Type type() {
    return type;
  }

  /** Whether this is a VARCHAR vector. */
  public boolean isText() {
    return text;
  }

  public int size() {
    return size;
  }

  public long[] longs() {
    return longs;
  }

  public int[] offsets() {
    copyPicks();
    return offsets;
  }

  public byte[] bytes() {
    copyPicks();
    return bytes;
  }

  /** Which rows are null. If this is null, none is. */
  public boolean @Nullable [] nulls() {
    copyPicks();
    return nulls;
  }

  /** The upper 64 bits of each decimal. If this is null, every value fits in {@link #longs}. */
  public long @Nullable [] highs() {
    return highs;
  }

  /** The heap that the arrays take. */
  public long retainedBytes() {
    return 8L * longs.length
        + 4L * offsets.length
        + bytes.length
        + (nulls == null ? 0 : nulls.length)
        + (highs == null ? 0 : 8L * highs.length);
  }

  /** The bytes that the rows take, without spare capacity. */
  public long usedBytes() {
    copyPicks();
    return text ? 4L * size + offsets[size] : (highs == null ? 8L : 16L) * size;
  }

  /** Empties the vector and keeps its arrays. */
  public void clear() {
    size = 0;
    nulls = null;
    highs = null;
    picked = null;
  }

  /** What the rows are picked from, or null once the vector holds their text itself. */
  public @Nullable Source source() {
    return picked;
  }

  /** Each row's number in the {@link #source}. */
  public int[] picks() {
    return picks;
  }

  /** Replaces the rows with some of a source, which must not change while they are in use. */
  public void pick(Source from, int[] rows, int count) {
    startPicks(from, count);
    System.arraycopy(rows, 0, picks, 0, count);
  }

  /** Replaces the rows with some of another vector, picked from its source if it has one. */
  public void pickRows(Vector other, int[] rows, int count) {
    if (other.picked == null) {
      clear();
      appendRows(other, rows, 0, count);
      return;
    }
    startPicks(other.picked, count);
    for (int index = 0; index < count; index++) {
      picks[index] = other.picks[rows[index]];
    }
  }

  private void startPicks(Source from, int count) {
    clear();
    picked = from;
    size = count;
    picks = picks.length < count ? new int[count] : picks;
  }

  private void copyPicks() {
    if (picked != null) {
      Source from = picked;
      int count = size;
      clear();
      from.appendTo(this, picks, count);
    }
  }

  /** Makes room for this many rows in all. */
  public void reserve(int rows) {
    copyPicks();
    if (rows > capacity) {
      grow(rows);
    }
  }

  private void grow(int rows) {
    capacity = Math.max(rows, Math.max(16, capacity + (capacity >> 1)));
    if (text) {
      offsets = Arrays.copyOf(offsets, capacity + 1);
    } else {
      longs = Arrays.copyOf(longs, capacity);
    }
    nulls = nulls == null ? null : Arrays.copyOf(nulls, capacity);
    highs = highs == null ? null : Arrays.copyOf(highs, capacity);
  }

  /** Makes room for this many bytes of text in all. */
  public void reserveBytes(int total) {
    copyPicks();
    if (total > bytes.length - PADDING) {
      int least = Math.addExact(total, PADDING);
      bytes = Arrays.copyOf(bytes, Math.max(least, bytes.length + (bytes.length >> 1) + 64));
    }
  }

  /**
   * Drops the last rows, or adds rows that are not null and whose elements of {@link #longs} (and
   * {@link #highs}, if any) or {@link #offsets} the caller writes.
   */
  public void resize(int rows) {
    reserve(rows);
    if (rows < size && nulls != null) {
      Arrays.fill(nulls, rows, size, false);
    }
    size = rows;
  }

  /** Marks an existing row as null. In a VARCHAR vector it must be empty. */
  public void setNull(int row) {
    copyPicks();
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    nulls[row] = true;
    if (!text) {
      setLong(row, 0);
    }
  }

  /** Overwrites an existing row's element of {@link #longs}. */
  public void setLong(int row, long value) {
    longs[row] = value;
    if (highs != null) {
      highs[row] = value >> 63;
    }
  }

  /** Overwrites an existing row with a 128-bit unscaled decimal. */
  public void setWide(int row, long high, long low) {
    longs[row] = low;
    if (highs == null) {
      if (high == low >> 63) {
        return;
      }
      highs = new long[capacity];
      for (int index = 0; index < size; index++) {
        highs[index] = longs[index] >> 63;
      }
    }
    highs[row] = high;
  }

  /** Overwrites an existing row with a decimal that {@link Decimals#fit fits} the type. */
  public void setDecimal(int row, BigDecimal value) {
    BigInteger unscaled = Decimals.fit(value, type).unscaledValue();
    setWide(row, unscaled.shiftRight(64).longValue(), unscaled.longValue());
  }

  public void appendNull() {
    if (text) {
      appendUtf8(bytes, 0, 0);
    } else {
      appendLong(0);
    }
    setNull(size - 1);
  }

  /** Appends an element of {@link #longs}, unchecked. */
  public void appendLong(long value) {
    reserve(size + 1);
    setLong(size++, value);
  }

  public void appendDouble(double value) {
    appendLong(Double.doubleToLongBits(value));
  }

  /** Appends a decimal, or throws {@link ArithmeticException} if it would lose digits. */
  public void appendDecimal(BigDecimal value) {
    appendLong(0);
    setDecimal(size - 1, value);
  }

  /** Appends valid UTF-8, unchecked. */
  public void appendUtf8(byte[] source, int offset, int length) {
    reserve(size + 1);
    int start = offsets[size];
    int end = Math.addExact(start, length);
    reserveBytes(end);
    System.arraycopy(source, offset, bytes, start, length);
    offsets[++size] = end;
  }

  /** Appends empty strings. */
  public void appendEmpty(int rows) {
    reserve(size + rows);
    Arrays.fill(offsets, size + 1, size + rows + 1, offsets[size]);
    size += rows;
  }

  public void appendString(String value) {
    byte[] utf8 = value.getBytes(UTF_8);
    appendUtf8(utf8, 0, utf8.length);
  }

  /** Appends a row of a vector of the same type. */
  public void appendFrom(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
    } else if (text) {
      appendUtf8(source.bytes, source.offsets[row], source.offsets[row + 1] - source.offsets[row]);
    } else {
      appendLong(source.longs[row]);
      if (source.highs != null) {
        setWide(size - 1, source.highs[row], source.longs[row]);
      }
    }
  }

  /** Appends the rows {@code rows[from..to)} of another vector of the same type. */
  public void appendRows(Vector source, int[] rows, int from, int to) {
    int at = size;
    reserve(at + to - from);
    if (source.isAllEmpty()) {
      appendEmpty(to - from);
      return;
    }
    if (source.highs != null || highs != null) {
      for (int index = from; index < to; index++) {
        appendFrom(source, rows[index]);
      }
      return;
    }
    if (source.nulls != null) {
      gatherNulls(source.nulls, rows, from, to);
    }
    if (text) {
      gatherText(source, rows, from, to);
    } else {
      long[] in = source.longs;
      long[] out = longs;
      for (int index = from; index < to; index++) {
        out[at++] = in[rows[index]];
      }
    }
    size += to - from;
  }

  private void gatherNulls(boolean[] in, int[] rows, int from, int to) {
    int index = from;
    while (index < to && !in[rows[index]]) {
      index++;
    }
    if (index < to) {
      boolean[] out = nulls == null ? new boolean[capacity] : nulls;
      nulls = out;
      for (int shift = size - from; index < to; index++) {
        out[index + shift] = in[rows[index]];
      }
    }
  }

  private void gatherText(Vector source, int[] rows, int from, int to) {
    byte[] in = source.bytes;
    int[] starts = source.offsets;
    int[] ends = offsets;
    byte[] out = bytes;
    int end = ends[size];
    for (int index = from, shift = size + 1 - from; index < to; index++) {
      int start = starts[rows[index]];
      int length = starts[rows[index] + 1] - start;
      if (length > out.length - PADDING - end) {
        reserveBytes(Math.addExact(end, length));
        out = bytes;
      }
      // Most values are short, and their lengths can't be predicted.
      if (length <= PADDING) {
        WORDS.set(out, end, (long) WORDS.get(in, start));
        WORDS.set(out, end + Long.BYTES, (long) WORDS.get(in, start + Long.BYTES));
      } else {
        System.arraycopy(in, start, out, end, length);
      }
      end += length;
      ends[index + shift] = end;
    }
  }

  /** Appends the rows {@code [from, to)} of another vector of the same type. */
  public void appendRange(Vector source, int from, int to) {
    reserve(size + to - from);
    if (source.isAllEmpty()) {
      appendEmpty(to - from);
      return;
    }
    if (source.highs != null || highs != null) {
      for (int row = from; row < to; row++) {
        appendFrom(source, row);
      }
      return;
    }
    int shift = size - from;
    if (text) {
      int start = source.offsets[from];
      int end = offsets[size];
      reserveBytes(Math.addExact(end, source.offsets[to] - start));
      System.arraycopy(source.bytes, start, bytes, end, source.offsets[to] - start);
      for (int row = from + 1; row <= to; row++) {
        offsets[row + shift] = source.offsets[row] - start + end;
      }
    } else {
      System.arraycopy(source.longs, from, longs, size, to - from);
    }
    size += to - from;
    for (int row = from; source.nulls != null && row < to; row++) {
      if (source.nulls[row]) {
        setNull(row + shift);
      }
    }
  }

  /**
   * Appends a value of a class that {@link Row} lists. An Integer also serves as a BIGINT, and
   * either as a DECIMAL. A timestamp loses what is finer than a microsecond.
   *
   * @throws IllegalArgumentException if its class does not suit the type
   * @throws ArithmeticException if it does not fit the type
   */
  public void append(@Nullable Object value) {
    Type.Kind kind = type.kind();
    if (value == null) {
      appendNull();
    } else if (value instanceof String string && text) {
      appendString(string);
    } else if ((value instanceof Long || value instanceof Integer) && type.isExact()) {
      appendWhole(((Number) value).longValue());
    } else if (value instanceof Double number && kind == Type.Kind.DOUBLE) {
      appendDouble(number);
    } else if (value instanceof BigDecimal decimal && kind == Type.Kind.DECIMAL) {
      appendDecimal(decimal);
    } else if (value instanceof Boolean flag && kind == Type.Kind.BOOLEAN) {
      appendLong(flag ? 1 : 0);
    } else if (value instanceof LocalDate date && kind == Type.Kind.DATE) {
      appendLong(date.toEpochDay());
    } else if (value instanceof LocalDateTime time && kind == Type.Kind.TIMESTAMP) {
      long micros = Math.multiplyExact(time.toEpochSecond(ZoneOffset.UTC), MICROS_PER_SECOND);
      appendLong(Math.addExact(micros, time.toLocalTime().toNanoOfDay() / 1000 % 1_000_000));
    } else {
      throw new IllegalArgumentException(
          "Expected " + type + " but got the " + value.getClass().getSimpleName() + " " + value);
    }
  }

  private boolean isAllEmpty() {
    copyPicks();
    return text && nulls == null && offsets[size] == 0;
  }

  private void appendWhole(long value) {
    if (type.kind() == Type.Kind.DECIMAL) {
      appendDecimal(BigDecimal.valueOf(value));
    } else if (type.kind() == Type.Kind.INTEGER && value != (int) value) {
      throw new ArithmeticException(value + " does not fit in INTEGER");
    } else {
      appendLong(value);
    }
  }

  public boolean isNull(int row) {
    copyPicks();
    return nulls != null && nulls[row];
  }

  public long getLong(int row) {
    return longs[row];
  }

  /** The upper 64 bits of an integer or an unscaled decimal. */
  public long getHigh(int row) {
    return highs == null ? longs[row] >> 63 : highs[row];
  }

  public double getDouble(int row) {
    return Double.longBitsToDouble(longs[row]);
  }

  /** Reads a DECIMAL, an INTEGER or a BIGINT. */
  public BigDecimal getDecimal(int row) {
    long high = getHigh(row);
    return high == longs[row] >> 63
        ? BigDecimal.valueOf(longs[row], type.scale())
        : new BigDecimal(Decimals.join(high, longs[row]), type.scale());
  }

  public String getString(int row) {
    copyPicks();
    return new String(bytes, offsets[row], offsets[row + 1] - offsets[row], UTF_8);
  }

  /** Reads a value as the class that {@link Row} lists for the type. */
  public @Nullable Object get(int row) {
    if (isNull(row)) {
      return null;
    }
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.valueOf(longs[row] != 0);
      case INTEGER -> Integer.valueOf((int) longs[row]);
      case BIGINT -> Long.valueOf(longs[row]);
      case DOUBLE -> Double.valueOf(getDouble(row));
      case DECIMAL -> getDecimal(row);
      case VARCHAR -> getString(row);
      case DATE -> LocalDate.ofEpochDay(longs[row]);
      case TIMESTAMP ->
          LocalDateTime.ofEpochSecond(
              Math.floorDiv(longs[row], MICROS_PER_SECOND),
              (int) Math.floorMod(longs[row], MICROS_PER_SECOND) * 1000,
              ZoneOffset.UTC);
    };
  }
}
