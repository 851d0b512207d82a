package dev.mayfly.api.data;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Builds one nested value after another from its {@link Members}. One thread uses it. Any method
 * throws {@link ArithmeticException} if the value outgrows {@link #MAX_BYTES}.
 */
public final class NestedBuilder {
  /**
   * The most that one value may take. A member takes a byte or two more than its text or digits.
   */
  public static final int MAX_BYTES = 16 << 20;

  /** Up to this many keys are compared in pairs, with no set. */
  private static final int FEW_KEYS = 16;

  private final Members entries = new Members();
  private byte[] bytes = new byte[64];
  private int size;

  /** Starts on a new value. */
  public void clear() {
    size = 0;
  }

  /** Appends the value to a vector of its type. A map must have had {@link #orderEntries}. */
  public void appendTo(Vector out) {
    out.appendUtf8(bytes, 0, size);
  }

  /** Turns a reader to the value, until that changes. */
  public void showTo(Members reader) {
    reader.open(bytes, 0, size, Integer.MAX_VALUE);
  }

  public void addNull() {
    put(NestedEncoding.NULL);
  }

  /** Starts a member that is nested itself, and returns the place of its own members. */
  public int begin() {
    put(NestedEncoding.INNER);
    return size;
  }

  /** Ends what {@link #begin} started. */
  public void end() {
    put(NestedEncoding.END);
  }

  /** Adds a member of another value. */
  public void add(Members members, int member) {
    put(members.bytes(), members.start(member), members.start(member + 1));
  }

  /** Adds a row of a vector. */
  public void add(Vector values, int row) {
    if (values.isNull(row)) {
      addNull();
    } else if (values.type().isZoned()) {
      put(NestedEncoding.ZONED);
      putLast(Long.BYTES, values.getLong(row) ^ Long.MIN_VALUE);
      putLast(Integer.BYTES, values.getZone(row));
    } else if (values.type().isFloating()) {
      long bits = Double.doubleToLongBits(values.getDouble(row));
      put(NestedEncoding.DOUBLE);
      putLast(Long.BYTES, bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
    } else if (!values.isText()) {
      addWhole(values.getHigh(row), values.getLong(row));
    } else if (values.type().isNested()) {
      begin();
      put(values.bytes(), values.offsets()[row], values.offsets()[row + 1]);
      end();
    } else {
      addText(values.bytes(), values.offsets()[row], values.offsets()[row + 1]);
    }
  }

  private void addWhole(long high, long low) {
    long sign = high >> 63;
    int highBytes = significantBytes(high ^ sign);
    int lowBytes = highBytes > 0 ? Long.BYTES : significantBytes(low ^ sign);
    int width = highBytes + lowBytes;
    put((byte) (sign < 0 ? NestedEncoding.MINUS_ONE - width : NestedEncoding.ZERO + width));
    putLast(highBytes, high);
    putLast(lowBytes, low);
  }

  private static int significantBytes(long word) {
    return Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE;
  }

  private void addText(byte[] text, int from, int to) {
    put(NestedEncoding.TEXT);
    int copied = from;
    for (int at = from; at < to; at++) {
      if ((text[at] & ~NestedEncoding.ESCAPE) == 0) {
        put(text, copied, at);
        put(NestedEncoding.ESCAPE);
        put((byte) (text[at] + 1));
        copied = at + 1;
      }
    }
    put(text, copied, to);
    put(NestedEncoding.END);
  }

  /**
   * Checks that the keys and values that were added last make a map. They keep their order.
   *
   * @param from what {@link #begin} returned, or 0 if the map is the whole value
   * @throws ArithmeticException if a key is null or comes twice
   */
  public void orderEntries(int from, Type map) {
    int members = entries.open(bytes, from, size, Integer.MAX_VALUE);
    Set<Object> seen = members > 2 * FEW_KEYS ? new HashSet<>() : null;
    for (int key = 0; key < members; key += 2) {
      if (entries.isNull(key)) {
        throw new ArithmeticException("A map's key cannot be null");
      } else if (seen == null ? isRepeated(key) : !seen.add(entries.identity(key))) {
        Vector repeated = new Vector(map.field(0));
        entries.appendTo(key, repeated);
        throw new ArithmeticException("A map has the key '%.80s' twice".formatted(repeated.get(0)));
      }
    }
  }

  private boolean isRepeated(int key) {
    for (int earlier = 0; earlier < key; earlier += 2) {
      if (entries.compare(earlier, entries, key) == 0) {
        return true;
      }
    }
    return false;
  }

  private void putLast(int count, long word) {
    reserve(count);
    for (int left = count - 1; left >= 0; left--) {
      bytes[size++] = (byte) (word >>> (left * Byte.SIZE));
    }
  }

  private void put(byte next) {
    reserve(1);
    bytes[size++] = next;
  }

  private void put(byte[] source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source, from, bytes, size, to - from);
    size += to - from;
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      if (more > MAX_BYTES - size) {
        throw new UnsupportedValueException("An array, a map or a row takes more than 16 MiB");
      }
      bytes = Arrays.copyOf(bytes, Math.min(MAX_BYTES, 2 * (size + more)));
    }
  }
}
