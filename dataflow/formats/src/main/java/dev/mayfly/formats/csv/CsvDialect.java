package dev.mayfly.formats.csv;

import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Syntax;

/**
 * The punctuation of one file.
 *
 * @param quote {@link #NO_QUOTE} if quotes are ordinary characters
 * @param spaced whether spaces before a value are layout, as in {@code a, b, c}
 */
record CsvDialect(byte separator, int quote, int maxQuotedSize, boolean spaced) {
  /** Equal to no byte. */
  static final int NO_QUOTE = 256;

  static CsvDialect of(String key, TableOptions options) {
    Character separator = options.separator();
    Character quote = options.quote();
    char usual = FileKind.of(key).syntax() == Syntax.TSV ? '\t' : ',';
    return new CsvDialect(
        (byte) (separator == null ? usual : separator.charValue()),
        quote == null ? NO_QUOTE : quote.charValue(),
        options.maxQuotedSize(),
        false);
  }

  CsvDialect withSpaces() {
    return new CsvDialect(separator, quote, maxQuotedSize, true);
  }

  /** Returns where the value starts in a field that starts at an index. */
  int valueStart(byte[] bytes, int field) {
    int index = field;
    while (spaced && bytes[index] == ' ') {
      index++;
    }
    return index;
  }

  boolean endsField(byte b) {
    return b == separator || isLineBreak(b);
  }

  static boolean isLineBreak(byte b) {
    return b == '\n' || b == '\r';
  }
}
