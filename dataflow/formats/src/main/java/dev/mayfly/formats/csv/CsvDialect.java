package dev.mayfly.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Syntax;

/**
 * The punctuation of one file.
 *
 * @param quote {@link #NO_QUOTE} if quotes are ordinary characters
 * @param escape what may precede a quote, a separator, a line break or itself inside quotes
 * @param comment what starts a line that is no record, or {@link #NO_COMMENT}
 * @param spaced whether spaces before a value are layout, as in {@code a, b, c}
 */
record CsvDialect(
    byte separator, int quote, int escape, int comment, int maxQuotedSize, boolean spaced) {
  /** Equal to no byte. */
  static final int NO_QUOTE = 256;

  static final int NO_COMMENT = NO_QUOTE;

  /** That of {@link CsvWriter}. */
  static final CsvDialect WRITTEN =
      new CsvDialect((byte) ',', '"', '"', NO_COMMENT, TableOptions.MAX_RECORD_SIZE, false);

  static CsvDialect of(InputFile file, TableOptions options) {
    Character separator = options.separator();
    Character quote = options.quote();
    Character escape = options.escape();
    Character comment = options.comment();
    char usual = FileKind.of(file, options).syntax() == Syntax.TSV ? '\t' : ',';
    int quoteByte = quote == null ? NO_QUOTE : quote.charValue();
    return new CsvDialect(
        (byte) (separator == null ? usual : separator.charValue()),
        quoteByte,
        escape == null ? quoteByte : escape.charValue(),
        comment == null || file.isPublished() ? NO_COMMENT : comment.charValue(),
        file.isPublished() ? TableOptions.MAX_RECORD_SIZE : options.maxQuotedSize(),
        false);
  }

  CsvDialect withSpaces() {
    return new CsvDialect(separator, quote, escape, comment, maxQuotedSize, true);
  }

  /** Returns where the value starts in a field that starts at an index. */
  int valueStart(byte[] bytes, int field) {
    int index = field;
    while (spaced && bytes[index] == ' ') {
      index++;
    }
    return index;
  }

  /** Whether, inside quotes, the byte at an index and the next one stand for only the next. */
  boolean escapes(byte[] bytes, int index) {
    byte next = bytes[index + 1];
    return bytes[index] == quote
        ? next == quote
        : bytes[index] == escape && (next == quote || next == escape || endsField(next));
  }

  /** Copies the value of the quoted field {@code [from, to)}, and returns its length. */
  int unquote(byte[] bytes, int from, int to, byte[] into) {
    int length = 0;
    for (int index = from + 1; index < to - 1; index++) {
      into[length++] = bytes[escapes(bytes, index) ? ++index : index];
    }
    return length;
  }

  /** The value of the field {@code [from, to)}, with or without quotes. */
  String text(byte[] bytes, int from, int to) {
    if (from == to || bytes[from] != quote) {
      return new String(bytes, from, to - from, UTF_8);
    }
    byte[] value = new byte[to - from];
    return new String(value, 0, unquote(bytes, from, to, value), UTF_8);
  }

  boolean endsField(byte b) {
    return b == separator || isLineBreak(b);
  }

  static boolean isLineBreak(byte b) {
    return b == '\n' || b == '\r';
  }
}
