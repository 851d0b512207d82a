package dev.mayfly.formats.csv;

import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.text.ByteOrderMark;
import dev.mayfly.formats.text.TextWindow;
import dev.mayfly.formats.value.Words;

/**
 * Finds the fields of a record without copying or decoding them.
 *
 * <p>A quote opens a value only at the start of a field. Inside, two quotes stand for one, and the
 * closing quote must end the field. A record that breaks these rules ends with its first line.
 */
final class CsvTokenizer {
  /** What {@link #read} returns for a record with bad quotes. */
  static final int MALFORMED = -1;

  /** What {@link #pass} returns for a record that is over the limit. */
  static final int TOO_LONG = -2;

  /** What {@link #read} returns for a comment, in which quotes mean nothing. */
  static final int COMMENT = -3;

  static final String QUOTING_ADVICE =
      " If quotes are ordinary characters in this file, set the table option quote = 'none'.";

  private final CsvDialect dialect;
  private final byte separator;
  private final long separators;
  private final int quote;
  private final long quotes;
  private final long escapes;
  private final int[] unusedCuts = new int[1];
  private boolean spansLines;
  private boolean sawEscape;
  private String problem = "";

  CsvTokenizer(CsvDialect dialect) {
    this.dialect = dialect;
    this.separator = dialect.separator();
    this.separators = Words.ONES * separator;
    this.quote = dialect.quote();
    this.quotes = Words.ONES * quote;
    this.escapes = Words.ONES * dialect.escape();
  }

  /**
   * Reads the record at the window's position and moves past it. Field {@code f} is then the bytes
   * strictly between {@code cuts[at + f]} and {@code cuts[at + f + 1]}, quotes included. Only the
   * first {@code room} fields are noted. A byte order mark is no part of the first.
   *
   * @return the number of fields, {@link #MALFORMED}, {@link #COMMENT}, or zero if the record is
   *     not all in the window
   */
  int read(TextWindow window, int[] cuts, int at, int room) {
    int start = window.position();
    int result = cut(window, false, cuts, at, room);
    if (result == TOO_LONG) {
      throw window.tooLong(start);
    }
    return result;
  }

  /**
   * As {@link #read}, but notes no field and may return {@link #TOO_LONG}.
   *
   * @param inQuotes whether the window is at a line inside a quoted value
   */
  int pass(TextWindow window, boolean inQuotes) {
    return cut(window, inQuotes, unusedCuts, 0, 0);
  }

  private int cut(TextWindow window, boolean inQuotes, int[] cuts, int at, int room) {
    byte[] bytes = window.bytes();
    int start = window.position();
    int end = ByteOrderMark.past(bytes, start) - 1;
    int fields = 0;
    boolean spaced = dialect.spaced();
    cuts[at] = end;
    spansLines = false;
    if (!inQuotes && bytes[end + 1] == dialect.comment()) {
      return finish(window, window.lineEnd(start), COMMENT);
    }
    do {
      end = spaced ? dialect.valueStart(bytes, end + 1) : end + 1;
      if (inQuotes && fields == 0) {
        end = quotedEnd(window, start - 1, true);
      } else {
        end = bytes[end] == quote ? quotedEnd(window, end, false) : plainEnd(bytes, end);
      }
      if (end == MALFORMED) {
        return finish(window, window.lineEnd(start), MALFORMED);
      }
      if (++fields <= room) {
        cuts[at + fields] = end;
      }
    } while (bytes[end] == separator);
    return finish(window, end, fields);
  }

  private static int finish(TextWindow window, int end, int result) {
    int next = window.afterLineBreak(end);
    if (next < 0) {
      return 0;
    } else if (end - window.position() > TableOptions.MAX_RECORD_SIZE) {
      return TOO_LONG;
    }
    window.moveTo(next);
    return result;
  }

  /** Whether a value of the last record holds a line break. */
  boolean spansLines() {
    return spansLines;
  }

  /** Whether any value since the last call held an escaped quote, and so can't be read in place. */
  boolean takeSawEscape() {
    boolean saw = sawEscape;
    sawEscape = false;
    return saw;
  }

  /** What is wrong with the last record, if it was malformed. */
  String problem() {
    return problem + QUOTING_ADVICE;
  }

  // Tests eight bytes at once for the separator and for control characters up to CR. Borrows can
  // mark further bytes falsely, but never one before the first true match.
  private int plainEnd(byte[] bytes, int start) {
    int index = start;
    while (true) {
      long word = Words.at(bytes, index);
      long difference = word ^ separators;
      long found =
          ((difference - Words.ONES) | (word - Words.ONES * ('\r' + 1))) & ~word & Words.HIGH_BITS;
      if (found == 0) {
        index += Long.BYTES;
        continue;
      }
      index += Long.numberOfTrailingZeros(found) >>> 3;
      byte b = bytes[index];
      if (b == separator || b == '\n' || b == '\r') {
        return index;
      }
      index++;
    }
  }

  /**
   * From inside a value, returns the index of the quote that closes it. A result of {@code stop} or
   * more says where to go on looking. The byte at {@code stop} must be in the window, or its limit.
   */
  private int closingQuote(byte[] bytes, int from, int stop) {
    int index = from;
    while (index < stop) {
      long word = Words.at(bytes, index);
      long marks = ((word ^ quotes) - Words.ONES) | ((word ^ escapes) - Words.ONES);
      long found = (marks | (word - Words.ONES * ('\r' + 1))) & ~word & Words.HIGH_BITS;
      index += Long.numberOfTrailingZeros(found) >>> 3;
      if (index >= stop) {
        return stop;
      } else if (found == 0) {
        continue;
      } else if (dialect.escapes(bytes, index)) {
        sawEscape = true;
        index++;
      } else if (bytes[index] == quote) {
        return index;
      }
      spansLines |= CsvDialect.isLineBreak(bytes[index++]);
    }
    return index;
  }

  /** Returns the index after the closing quote, or the limit if that is not in the window. */
  private int quotedEnd(TextWindow window, int start, boolean broken) {
    byte[] bytes = window.bytes();
    int limit = window.limit();
    int index = closingQuote(bytes, start + 1, limit);
    if (index - start > dialect.maxQuotedSize() && (broken || window.lineEnd(start) < index)) {
      return malformed(
          "a quoted value runs over several lines and more than "
              + dialect.maxQuotedSize()
              + " bytes. Close its quote, or raise the table option max_quoted_size.");
    }
    if (index >= limit) {
      return window.ended()
          ? malformed("a quote opens and never closes, so the file may be cut off.")
          : limit;
    }
    return dialect.endsField(bytes[index + 1]) ? index + 1 : followedBy(bytes, index);
  }

  private int followedBy(byte[] bytes, int closing) {
    return malformed(
        "a quoted value is followed by '%c' instead of the separator '%c'. %s"
            .formatted(
                (char) (bytes[closing + 1] & 0xff),
                (char) separator,
                closing > 0 && bytes[closing - 1] == '\\'
                    ? "For \\\" inside a value, set the table option escape = '\\'."
                    : "Write a quote inside a value twice, or set the table option separator (or"
                        + " skip_rows, for a title)."));
  }

  private int malformed(String what) {
    problem = what;
    return MALFORMED;
  }
}
