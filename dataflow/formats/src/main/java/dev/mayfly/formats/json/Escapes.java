package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;

/** Turns the inside of a JSON string into the UTF-8 that it stands for, in a reused buffer. */
final class Escapes {
  private static final int UNICODE_LENGTH = 6;
  private static final int REPLACEMENT = 0xfffd;

  private byte[] out = {};
  private int length;

  /** The character that a backslash and a letter other than {@code u} stand for, or -1. */
  static int meaning(byte letter) {
    return switch (letter) {
      case '"', '\\', '/' -> letter;
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      default -> -1;
    };
  }

  byte[] bytes() {
    return out;
  }

  int length() {
    return length;
  }

  String text() {
    return new String(out, 0, length, UTF_8);
  }

  /**
   * Returns false for an unknown escape or a control character. Half of a surrogate pair, which is
   * what cutting a string in mid-emoji leaves, becomes U+FFFD.
   */
  boolean decode(byte[] bytes, int from, int to) {
    if (out.length < to - from) {
      out = new byte[2 * (to - from)];
    }
    length = 0;
    for (int at = from; at < to; ) {
      int plain = bytes[at] == '\\' ? at : JsonValues.plainEnd(bytes, at, to);
      System.arraycopy(bytes, at, out, length, plain - at);
      length += plain - at;
      at = plain == to ? to : decodeEscape(bytes, plain, to);
      if (at < 0) {
        return false;
      }
    }
    return true;
  }

  private int decodeEscape(byte[] bytes, int at, int to) {
    int simple = bytes[at] == '\\' ? meaning(bytes[at + 1]) : -1;
    if (simple >= 0) {
      return put(simple, at + 2);
    }
    int unit = unit(bytes, at, to);
    if (!Character.isSurrogate((char) unit)) {
      return unit < 0 ? -1 : put(unit, at + UNICODE_LENGTH);
    }
    char low = (char) unit(bytes, at + UNICODE_LENGTH, to);
    return Character.isSurrogatePair((char) unit, low)
        ? put(Character.toCodePoint((char) unit, low), at + 2 * UNICODE_LENGTH)
        : put(REPLACEMENT, at + UNICODE_LENGTH);
  }

  private static int unit(byte[] bytes, int at, int to) {
    if (at + UNICODE_LENGTH > to || bytes[at] != '\\' || bytes[at + 1] != 'u') {
      return -1;
    }
    int unit = 0;
    for (int digit = at + 2; digit < at + UNICODE_LENGTH; digit++) {
      if (!HexFormat.isHexDigit(bytes[digit])) {
        return -1;
      }
      unit = unit << 4 | HexFormat.fromHexDigit(bytes[digit]);
    }
    return unit;
  }

  /** Appends a character, and returns {@code after}. */
  private int put(int codePoint, int after) {
    int following = codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    out[length++] =
        (byte) ((following == 0 ? 0 : 0xff80 >> following) | (codePoint >> (6 * following)));
    while (following-- > 0) {
      out[length++] = (byte) (0x80 | ((codePoint >> (6 * following)) & 0x3f));
    }
    return after;
  }
}
