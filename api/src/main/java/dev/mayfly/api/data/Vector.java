package dev.mayfly.api.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable, reusable column of values. Not thread-safe while it is written.
 *
 * <p>A VARCHAR is UTF-8 in {@link #bytes}, from {@code offsets[row]} to {@code offsets[row + 1]}.
 * An ARRAY, a MAP or a ROW is held as text is, in bytes that {@link NestedBuilder} writes and
 * {@link Members} reads. Every other type is one element of {@link #longs}: 0 or 1, an integer, a
 * double's bits, a decimal's unscaled value, days since 1970 or microseconds since 1970. Decimals
 * that outgrow a long also have {@link #highs}. A null holds zero or the empty string.
 *
 * <p>A VARBINARY, and the 16 bytes of a UUID, are held as text is. A REAL is the double that equals
 * it, and a TIME is microseconds since midnight. A TIMESTAMP WITH TIME ZONE is its instant, and
 * keeps any zone but UTC in {@link #highs}, so whatever copies or saves wide decimals does the same
 * for zones.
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

    /** Returns false only if none of the rows {@code rows[0..count)} is null. */
    default boolean mayHaveNulls(int[] rows, int count) {
      return true;
    }
  }

  /** The spare bytes after a VARCHAR vector's text, so that any value can be read in words. */
  public static final int PADDING = 16;

  private final Type type;
  private final boolean text;

  private int size;
  private int capacity;
  private long[] longs = {};
  private int[] offsets = {0};
  private byte[] bytes;
  private boolean @Nullable [] nulls;
  private long @Nullable [] highs;
  private final Picks picks = new Picks();

  public Vector(Type type) {
    this.type = type;
    this.text = type.variesInSize();

    this.bytes = new byte[text ? PADDING : 0];
  }

  public Type type() {
    return type;
  }

  /** Whether the values are in {@link #bytes}: those of a VARCHAR, or of a nested type. */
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
    Source source = picks.source();
    if (source != null && source.mayHaveNulls(picks.rows(), size)) {
      picks.copyInto(this);
    }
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

  /** The part of {@link #usedBytes} that one row takes. */
  public long bytesOf(int row) {
    copyPicks();
    return text ? 4L + offsets[row + 1] - offsets[row] : highs == null ? 8 : 16;
  }

  /** Empties the vector and keeps its arrays. */
  public void clear() {
    size = 0;
    nulls = null;
    highs = null;
    picks.forget();
  }

  /** What the rows are picked from, or null once the vector holds their text itself. */
  public @Nullable Source source() {
    return picks.source();
  }

  /** Each row's number in the {@link #source}. */
  public int[] picks() {
    return picks.rows();
  }

  /** Replaces the rows with some of a source, which must not change while they are in use. */
  public void pick(Source from, int[] rows, int count) {
    clear();
    picks.choose(from, rows, count);
    size = count;
  }

  /** Replaces the rows with some of another vector, picked from its source if it has one. */
  public void pickRows(Vector other, int[] rows, int count) {
    clear();
    if (other.source() == null) {
      appendRows(other, rows, 0, count);
    } else {
      picks.chooseAmong(other.picks, rows, count);
      size = count;
    }
  }

  private void copyPicks() {
    if (picks.source() != null) {
      picks.copyInto(this);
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
    nullFlags()[row] = true;
    if (!text) {
      setLong(row, 0);
    }
  }

  /**
   * As {@link #nulls}, but made if there is none, to mark many rows at once. The caller leaves zero
   * or the empty string in each row that it marks.
   */
  public boolean[] nullFlags() {
    copyPicks();
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    return nulls;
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

  /** Appends an instant, with the {@linkplain ZoneKeys key} of its zone. */
  public void appendZoned(long micros, int zone) {
    appendLong(micros);
    setWide(size - 1, (micros >> 63) ^ zone, micros);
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

  public void appendBytes(byte[] value) {
    appendUtf8(value, 0, value.length);
  }

  public void appendString(String value) {
    appendBytes(value.getBytes(UTF_8));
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
    RowCopies.gather(source, rows, from, to, this);
  }

  /** Appends the rows {@code [from, to)} of another vector of the same type. */
  public void appendRange(Vector source, int from, int to) {
    RowCopies.range(source, from, to, this);
  }

  /**
   * Appends a value of a class that {@link Row} lists. An Integer also serves as a BIGINT, and
   * either as a DECIMAL. A timestamp loses what is finer than a microsecond.
   *
   * @throws IllegalArgumentException if its class does not suit the type, or it is not Unicode
   * @throws ArithmeticException if it does not fit the type
   */
  public void append(@Nullable Object value) {
    BoxedValues.append(value, this);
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

  /** The {@linkplain ZoneKeys key} of an instant's zone. */
  public int getZone(int row) {
    return (int) (getHigh(row) ^ (longs[row] >> 63));
  }

  /** A copy of a value's {@link #bytes}. */
  public byte[] getBytes(int row) {
    copyPicks();
    return Arrays.copyOfRange(bytes, offsets[row], offsets[row + 1]);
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
    return BoxedValues.get(this, row);
  }
}
