package dev.mayfly.operators.function;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;

/**
 * Packs a key and a value into one text that sorts by the key and then by the value. So the
 * greatest such text holds the value at the greatest key, and MAX_BY needs no state of its own.
 *
 * <p>A zero byte parts the two. Text keeps its UTF-8, with the bytes 0 and 1 written as 1 1 and 1
 * 2. Any other value is eleven digits for each of its words.
 */
final class Pairs {
  private static final int DIGIT_BITS = 6;
  private static final int DIGITS = 11;

  private byte[] bytes = {};
  private int size;

  void pack(Vector[] in, int row, Vector out) {
    int most = 1 + mostBytes(in[0], row) + mostBytes(in[1], row);
    if (bytes.length < most) {
      bytes = new byte[2 * most];
    }
    size = 0;
    write(in[0], row, true);
    bytes[size++] = 0;
    write(in[1], row, false);
    out.appendUtf8(bytes, 0, size);
  }

  private static int mostBytes(Vector values, int row) {
    return 2 * (values.isText() ? CodePoints.size(values, row) : DIGITS);
  }

  private void write(Vector values, int row, boolean isKey) {
    if (values.isText()) {
      for (int at = CodePoints.start(values, row); at < CodePoints.end(values, row); at++) {
        byte next = values.bytes()[at];
        if (next == 0 || next == 1) {
          bytes[size++] = 1;
          next++;
        }
        bytes[size++] = next;
      }
    } else if (values.type().kind() == Type.Kind.DECIMAL) {
      writeWord(values.getHigh(row) ^ Long.MIN_VALUE);
      writeWord(values.getLong(row));
    } else if (values.type().isZoned() && !isKey) {
      writeWord(values.getLong(row) ^ Long.MIN_VALUE);
      writeWord(values.getZone(row));
    } else if (values.type().isFloating()) {
      // All NaNs are one, whatever their sign. The two zeros tie as keys, but a value keeps its
      // own.
      double number = isKey ? values.getDouble(row) + 0.0 : values.getDouble(row);
      writeWord(ordered(Double.doubleToLongBits(number), Type.DOUBLE) ^ Long.MIN_VALUE);
    } else {
      writeWord(values.getLong(row) ^ Long.MIN_VALUE);
    }
  }

  /** Makes a double's bits compare as a long, or undoes that. */
  private static long ordered(long word, Type type) {
    return type.isFloating() && word < 0 ? word ^ Long.MAX_VALUE : word;
  }

  private void writeWord(long word) {
    for (int digit = DIGITS - 1; digit >= 0; digit--) {
      bytes[size++] = (byte) ('0' + ((word >>> (digit * DIGIT_BITS)) & 63));
    }
  }

  /** Appends the value of a pair. */
  static void unpack(Vector[] in, int row, Vector out) {
    byte[] pair = in[0].bytes();
    int end = CodePoints.end(in[0], row);
    if (out.isText()) {
      int at = end;
      while (pair[at - 1] != 0) {
        at--;
      }
      byte[] value = new byte[end - at];
      int length = 0;
      while (at < end) {
        byte next = pair[at++];
        value[length++] = next == 1 ? (byte) (pair[at++] - 1) : next;
      }
      out.appendUtf8(value, 0, length);
    } else if (out.type().isZoned()) {
      out.appendZoned(wordBefore(pair, end - DIGITS) ^ Long.MIN_VALUE, (int) wordBefore(pair, end));
    } else if (out.type().kind() == Type.Kind.DECIMAL) {
      out.appendLong(0);
      out.setWide(
          out.size() - 1, wordBefore(pair, end - DIGITS) ^ Long.MIN_VALUE, wordBefore(pair, end));
    } else {
      out.appendLong(ordered(wordBefore(pair, end) ^ Long.MIN_VALUE, out.type()));
    }
  }

  private static long wordBefore(byte[] pair, int end) {
    long word = 0;
    for (int at = end - DIGITS; at < end; at++) {
      word = (word << DIGIT_BITS) | (pair[at] - '0');
    }
    return word;
  }
}
