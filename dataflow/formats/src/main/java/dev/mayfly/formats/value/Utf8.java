package dev.mayfly.formats.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Checks text that is kept as bytes. */
public final class Utf8 {
  private Utf8() {}

  /** Whether {@code [from, to)} is well-formed UTF-8. */
  public static boolean isValid(byte[] bytes, int from, int to) {
    int bits = 0;
    for (int index = from; index < to; index++) {
      bits |= bytes[index];
    }
    return bits >= 0 || decodes(bytes, from, to);
  }

  private static boolean decodes(byte[] bytes, int from, int to) {
    try {
      var _ = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, from, to - from));
      return true;
    } catch (CharacterCodingException e) {
      return false;
    }
  }
}
