package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.formats.value.Utf8;
import dev.mayfly.formats.value.Words;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Passes over JSON values within one line, and checks them, UTF-8 included. It also takes what
 * DuckDB and Python write although JSON forbids it: {@code .5}, {@code NaN} and infinities.
 *
 * <p>Each method returns the index after what it passed, or the complement of the index of the
 * first byte that can't be there. A line break and a word of padding must follow the text, as they
 * do in a {@link dev.mayfly.formats.text.TextWindow}.
 */
final class JsonSyntax {
  static final int DEEPEST = 500;

  private static final int NULL = 0x6c6c756e;
  private static final int TRUE = 0x65757274;
  private static final long FALSE = 0x65736c6166L;
  private static final List<byte[]> NOT_FINITE =
      Stream.of("NaN", "Infinity", "+Infinity", "-Infinity", "INF", "+INF", "-INF")
          .map(word -> word.getBytes(US_ASCII))
          .toList();

  private JsonSyntax() {}

  /** Whether some text, which may span lines and needs no padding, is exactly one value. */
  static boolean isValue(byte[] text, int from, int to) {
    int length = to - from;
    byte[] line = new byte[length + 2 * Long.BYTES];
    for (int at = 0; at < length; at++) {
      byte b = text[from + at];
      line[at] = b == '\n' || b == '\r' ? (byte) '\t' : b;
    }
    line[length] = '\n';
    int after = pastValue(line, pastSpaces(line, 0), 0);
    return after >= 0 && pastSpaces(line, after) == length;
  }

  static int pastSpaces(byte[] bytes, int from) {
    int at = from;
    while (bytes[at] <= ' ' && (bytes[at] == ' ' || bytes[at] == '\t')) {
      at++;
    }
    return at;
  }

  /** Passes a value that lies inside this many arrays and objects. */
  static int pastValue(byte[] bytes, int at, int depth) {
    byte first = bytes[at];
    if (first == '"') {
      return pastString(bytes, at);
    } else if (first <= '9') {
      return pastNumber(bytes, at);
    }
    return first == '{' || first == '[' ? pastMembers(bytes, at, depth + 1) : pastWord(bytes, at);
  }

  private static int pastMembers(byte[] bytes, int open, int depth) {
    boolean object = bytes[open] == '{';
    int closer = object ? '}' : ']';
    int at = pastSpaces(bytes, open + 1);
    if (bytes[at] == closer) {
      return at + 1;
    } else if (depth > DEEPEST) {
      return ~open;
    }
    while (true) {
      if (object && (at = pastKey(bytes, at)) < 0) {
        return at;
      }
      if ((at = pastValue(bytes, pastSpaces(bytes, at), depth)) < 0) {
        return at;
      }
      at = pastSpaces(bytes, at);
      if (bytes[at] != ',') {
        return bytes[at] == closer ? at + 1 : ~at;
      }
      at = pastSpaces(bytes, at + 1);
    }
  }

  /** Passes a key and its colon. */
  static int pastKey(byte[] bytes, int from) {
    int at = bytes[from] == '"' ? pastString(bytes, from) : ~from;
    if (at < 0) {
      return at;
    }
    at = pastSpaces(bytes, at);
    return bytes[at] == ':' ? at + 1 : ~at;
  }

  static int pastString(byte[] bytes, int quote) {
    int at = nextSpecial(bytes, quote + 1);
    return bytes[at] == '"' ? at + 1 : pastUnusualString(bytes, at);
  }

  /** Finds the next quote, backslash, control character or byte outside ASCII. */
  private static int nextSpecial(byte[] bytes, int from) {
    for (int at = from; ; at += Long.BYTES) {
      long word = Words.at(bytes, at);
      // Flipping one bit puts the quote straight after the control characters.
      long low = (word ^ (Words.ONES * 2)) - Words.ONES * (' ' + 1);
      long found = (low | ((word ^ (Words.ONES * '\\')) - Words.ONES) | word) & Words.HIGH_BITS;
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
  }

  private static int pastUnusualString(byte[] bytes, int from) {
    int at = from;
    while (bytes[at] != '"') {
      int after = bytes[at] == '\\' ? pastEscape(bytes, at) : Utf8.pastSequence(bytes, at);
      if (after < 0) {
        return ~at;
      }
      at = bytes[after] < 0 || bytes[after] == '\\' ? after : nextSpecial(bytes, after);
    }
    return at + 1;
  }

  private static int pastEscape(byte[] bytes, int at) {
    if (bytes[at + 1] != 'u') {
      return Escapes.meaning(bytes[at + 1]) < 0 ? -1 : at + 2;
    }
    for (int digit = at + 2; digit < at + 6; digit++) {
      if (!HexFormat.isHexDigit(bytes[digit])) {
        return -1;
      }
    }
    return at + 6;
  }

  private static int pastNumber(byte[] bytes, int from) {
    int whole = bytes[from] == '-' ? from + 1 : from;
    int at = bytes[whole] == '0' ? whole + 1 : pastDigits(bytes, whole);
    if (bytes[at] == '.') {
      int fraction = at + 1;
      if ((at = pastDigits(bytes, fraction)) == fraction) {
        return ~at;
      }
    } else if (at == whole) {
      return pastNotFinite(bytes, from);
    }
    if ((bytes[at] | ' ') != 'e') {
      return at;
    }
    int exponent = at + (bytes[at + 1] == '-' || bytes[at + 1] == '+' ? 2 : 1);
    at = pastDigits(bytes, exponent);
    return at == exponent ? ~at : at;
  }

  private static int pastDigits(byte[] bytes, int from) {
    for (int at = from; ; at += Long.BYTES) {
      long values = Words.at(bytes, at) ^ (Words.ONES * '0');
      long others = ((values + Words.ONES * (0x7f - 9)) | values) & Words.HIGH_BITS;
      if (others != 0) {
        return at + (Long.numberOfTrailingZeros(others) >>> 3);
      }
    }
  }

  private static int pastWord(byte[] bytes, int at) {
    long word = Words.at(bytes, at);
    if ((int) word == NULL || (int) word == TRUE) {
      return at + 4;
    }
    return (word & 0xffffffffffL) == FALSE ? at + 5 : pastNotFinite(bytes, at);
  }

  private static int pastNotFinite(byte[] bytes, int at) {
    for (byte[] word : NOT_FINITE) {
      if (Arrays.equals(bytes, at, at + word.length, word, 0, word.length)) {
        return at + word.length;
      }
    }
    return ~at;
  }
}
