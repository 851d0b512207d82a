package dev.mayfly.formats.value;

/** Checks text that is kept as bytes. */
public final class Utf8 {
  private Utf8() {}

  /** Whether {@code [from, to)} is well-formed UTF-8. */
  public static boolean isValid(byte[] bytes, int from, int to) {
    int at = from;
    while (at + 32 <= to && isAscii(bytes, at)) {
      at += 32;
    }
    while (at < to) {
      if (at + Long.BYTES <= bytes.length && (Words.at(bytes, at) & Words.HIGH_BITS) == 0) {
        at += Long.BYTES;
        continue;
      }
      at = bytes[at] >= 0 ? at + 1 : pastSequence(bytes, at, to);
      if (at < 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAscii(byte[] bytes, int at) {
    long first = Words.at(bytes, at) | Words.at(bytes, at + 8);
    return ((first | Words.at(bytes, at + 16) | Words.at(bytes, at + 24)) & Words.HIGH_BITS) == 0;
  }

  /** Returns the index after the character of several bytes at an index, or -1 if it is none. */
  public static int pastSequence(byte[] bytes, int at, int to) {
    int lead = bytes[at] & 0xff;
    int length = lead < 0xe0 ? 2 : lead < 0xf0 ? 3 : 4;
    if (lead < 0xc2 || lead > 0xf4 || at + length > to) {
      return -1;
    }
    // These bounds rule out overlong forms, surrogates and what lies past U+10FFFF.
    int second = bytes[at + 1] & 0xff;
    boolean valid =
        second >= (lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80)
            && second <= (lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf)
            && (length < 3 || (bytes[at + 2] & 0xc0) == 0x80)
            && (length < 4 || (bytes[at + 3] & 0xc0) == 0x80);
    return valid ? at + length : -1;
  }
}
