package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.api.data.Vector;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Spells each JSON value in one way, so that equal values are equal text: with no spaces, with only
 * the escapes that JSON needs, and with numbers as DuckDB writes them, but never rounded.
 */
public final class JsonSpelling {
  /** Between these powers of ten a number is written without an exponent. */
  private static final int LEAST_PLAIN = -6;

  private static final int MOST_PLAIN = 20;

  /** No double needs as many digits, and the time to parse them grows with their square. */
  private static final int LONGEST_NUMBER = 1000;

  private byte[] out = new byte[64];
  private int length;

  /** Appends each of some numbers, given as text, in its one spelling. */
  public void appendNumbers(Vector numbers, Vector result) {
    for (int row = 0; row < numbers.size(); row++) {
      clear();
      if (!numbers.isNull(row)
          && appendScalar(numbers.bytes(), numbers.offsets()[row], numbers.offsets()[row + 1])) {
        copyTo(result);
      } else {
        result.appendFrom(numbers, row);
      }
    }
  }

  void copyTo(Vector vector) {
    vector.appendUtf8(out, 0, length);
  }

  void clear() {
    length = 0;
  }

  void append(byte[] bytes, int from, int to) {
    if (out.length < length + to - from) {
      out = Arrays.copyOf(out, 2 * (length + to - from));
    }
    System.arraycopy(bytes, from, out, length, to - from);
    length += to - from;
  }

  void appendString(String content) {
    byte[] quoted = JsonValues.key(content);
    append(quoted, 0, quoted.length - 1);
  }

  /** Appends a number or a word. Returns false if it starts as a number and is none. */
  boolean appendScalar(byte[] bytes, int from, int to) {
    if (isAsSpelled(bytes, from, to) || to - from > LONGEST_NUMBER) {
      append(bytes, from, to);
      return true;
    }
    try {
      byte[] number = spell(new String(bytes, from, to - from, US_ASCII)).getBytes(US_ASCII);
      append(number, 0, number.length);
      return true;
    } catch (NumberFormatException | ArithmeticException e) {
      return false;
    }
  }

  /** Whether it is a word, an integer or a usual fraction, none of which needs to be parsed. */
  private static boolean isAsSpelled(byte[] bytes, int from, int to) {
    int first = bytes[from] == '-' && to - from > 1 ? from + 1 : from;
    int point = pastDigits(bytes, first, to);
    if (point == to) {
      return first == from || bytes[first] != '0';
    }
    return bytes[to - 1] > '9'
        || (point > first
            && point - first <= MOST_PLAIN
            && bytes[point] == '.'
            && pastDigits(bytes, point + 1, to) == to
            && bytes[to - 1] != '0'
            && (bytes[first] != '0' || to - point <= 1 - LEAST_PLAIN));
  }

  private static int pastDigits(byte[] bytes, int from, int to) {
    int at = from;
    while (at < to && bytes[at] >= '0' && bytes[at] <= '9') {
      at++;
    }
    return at;
  }

  private static String spell(String number) {
    BigDecimal value = new BigDecimal(number).stripTrailingZeros();
    long power = value.precision() - 1L - value.scale();
    if (number.equals("-0")) {
      return "0";
    } else if (power >= LEAST_PLAIN && power <= MOST_PLAIN) {
      return value.setScale(Math.max(1, value.scale())).toPlainString();
    }
    return new BigDecimal(value.unscaledValue(), value.precision() - 1).toPlainString()
        + "e"
        + power;
  }
}
