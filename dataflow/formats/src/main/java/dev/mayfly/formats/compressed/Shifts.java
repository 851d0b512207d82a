package dev.mayfly.formats.compressed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.charset.Charset;
import java.util.regex.Pattern;

/**
 * Follows the shifts between character sets in encoded bytes. A decoder can't save its state, but a
 * new one gets there by reading a few such shifts.
 */
final class Shifts {
  /** The encodings of several bytes in which no character depends on an earlier one. */
  private static final Pattern NONE =
      Pattern.compile(
          "UTF-.*|(x-)?(EUC|euc|Big5).*|GB.*|Shift_JIS|windows-31j|x-windows-9(49|50)|x-mswin-936"
              + "|x-(Johab|MS9.*|PCK|SJIS_0213|IBM(94[2389]C?|950|964|970|138[13]))");

  /** These only shift out to one other set, and back in. */
  private static final Pattern OUT_AND_IN = Pattern.compile("ISO-2022-KR|x-IBM(93[03579]|1364)");

  /** These also pick a set by an escape sequence. */
  private static final Pattern ESCAPES =
      Pattern.compile("ISO-2022-JP(-2)?|x-windows-(5022[01]|iso2022jp)");

  private static final byte OUT = 0x0e;
  private static final byte IN = 0x0f;
  private static final byte ESCAPE = 0x1b;
  private static final String SHIFTED_OUT = "\016";
  private static final String ASCII = "\033(B";

  private final boolean escapes;
  private final boolean shifts;

  /** What selects the set that is in use, and the one to which a shift in goes back. */
  private String current;

  private String earlier;

  Shifts(Charset charset) {
    escapes = ESCAPES.matcher(charset.name()).matches();
    shifts = escapes || OUT_AND_IN.matcher(charset.name()).matches();
    current = escapes ? ASCII : "";
    earlier = current;
  }

  /** Whether {@link #replay} gives a decoder of this encoding its whole state. */
  static boolean areKnownIn(Charset charset) {
    return NONE.matcher(charset.name()).matches()
        || new Shifts(charset).shifts
        || (charset.canEncode() && charset.newEncoder().maxBytesPerChar() == 1);
  }

  /** Takes the next bytes that a decoder has accepted, which never end inside a sequence. */
  void follow(byte[] bytes, int length) {
    for (int at = 0; shifts && at < length; at++) {
      if (bytes[at] == OUT) {
        earlier = escapes ? current : "";
        current = SHIFTED_OUT;
      } else if (bytes[at] == IN) {
        current = earlier;
      } else if (bytes[at] == ESCAPE && escapes) {
        current = new String(bytes, at, bytes[at + 2] == '(' ? 4 : 3, ISO_8859_1);
      }
    }
  }

  /** Bytes of no character that bring a new decoder to the same state. */
  String replay() {
    return escapes ? earlier + SHIFTED_OUT + (current.equals(SHIFTED_OUT) ? "" : current) : current;
  }
}
