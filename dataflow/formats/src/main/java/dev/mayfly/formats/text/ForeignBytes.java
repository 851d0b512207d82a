package dev.mayfly.formats.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mayfly.formats.value.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a file that is not text. Its line breaks would fall by chance, so a few bad records would
 * stand for any number of lost rows.
 */
final class ForeignBytes {
  /** How much of a file's start is judged. */
  static final int HEAD = 512;

  /** Hive's separators are three such characters. Compressed data has all of them. */
  private static final int MOST_CONTROL_CHARACTERS = 3;

  private static final int WHITE_SPACE = 1 << '\t' | 1 << '\n' | 1 << '\r';
  private static final String UNPACK = " Unpack it, or compress it with gzip or zstd.";

  private record Signature(int offset, String bytes, String problem) {}

  private static final Signature[] SIGNATURES = {
    new Signature(0, "\377\376", "the file is UTF-16. Set the table option encoding = 'UTF-16'."),
    new Signature(0, "\376\377", "the file is UTF-16. Set the table option encoding = 'UTF-16'."),
    new Signature(0, "(\265", "the text is zstd data. Set the table option compression = 'zstd'."),
    new Signature(
        0, "\037\213", "the text is gzip data. Set the table option compression = 'gzip'."),
    new Signature(0, "PK\3\4", "the file is a ZIP archive." + UNPACK),
    new Signature(257, "ustar\0", "the file is a tar archive." + UNPACK),
    new Signature(257, "ustar  \0", "the file is a tar archive." + UNPACK),
    new Signature(4, "1AY&SY", "the file is bzip2 data." + UNPACK),
    new Signature(0, "\3757zXZ\0", "the file is xz data." + UNPACK),
    new Signature(0, "\377\6\0\0sNaPpY", "the file is Snappy data." + UNPACK),
    new Signature(0, "\4\"M\030", "the file is LZ4 data." + UNPACK),
    new Signature(0, "PAR1\025", "the file is Parquet. Set the table option format = 'parquet'."),
  };

  private ForeignBytes() {}

  /**
   * Says why a file with this start is not text, or returns null.
   *
   * @param transcoded whether the bytes were made UTF-8, so that being so shows nothing
   */
  static @Nullable String problem(byte[] bytes, int length, boolean transcoded) {
    String head = new String(bytes, 0, length, ISO_8859_1);
    for (Signature signature : SIGNATURES) {
      if (head.startsWith(signature.bytes, signature.offset)) {
        return signature.problem;
      }
    }
    int controls = 0;
    int whole = 0;
    for (int index = 0; index < length; index++) {
      controls |= bytes[index] >= 0 && bytes[index] < ' ' ? 1 << bytes[index] : 0;
      // The head may end inside a character.
      whole = bytes[index] >= 0 ? index + 1 : whole;
    }
    boolean binary =
        Integer.bitCount(controls & ~WHITE_SPACE) > MOST_CONTROL_CHARACTERS
            && (transcoded || !Utf8.isValid(bytes, 0, whole));
    return binary ? "the file is not text, and may be compressed or encrypted." + UNPACK : null;
  }
}
