package dev.mayfly.formats.csv;

import dev.mayfly.formats.text.TextFile;
import dev.mayfly.formats.text.TextWindow;
import dev.mayfly.formats.value.Words;

/**
 * Finds the fields of a record without copying or decoding them.
 *
 * <p>A quote opens a value only at the start of a field. Inside, two quotes stand for one, and the
 * closing quote must end the field. {@link QuoteStates} must accept whatever this accepts.
 */
final class CsvTokenizer {
  private static final String QUOTING_ADVICE =
      " If quotes are ordinary characters in this file, set the table option quote = 'none'.";

  private final TextFile file;
  private final CsvDialect dialect;
  private final byte separator;
  private final long separators;
  private final int quote;

  CsvTokenizer(TextFile file, CsvDialect dialect) {
    this.file = file;
    this.dialect = dialect;
    this.separator = dialect.separator();
    this.separators = Words.ONES * separator;
    this.quote = dialect.quote();
  }

  /**
   * Reads the record at the window's position and moves past it. Field {@code f} is then the bytes
   * strictly between {@code cuts[at + f]} and {@code cuts[at + f + 1]}, quotes included. Only the
   * first {@code room} fields are noted.
   *
   * @return the number of fields, or zero if the record is not all in the window
   */
  int read(TextWindow window, int[] cuts, int at, int room) {
    byte[] bytes = window.bytes();
    int start = window.position();
    int end = start - 1;
    int fields = 0;
    cuts[at] = end;
    do {
      end = dialect.valueStart(bytes, end + 1);
      end = bytes[end] == quote ? quotedEnd(window, end) : plainEnd(bytes, end);
      if (++fields <= room) {
        cuts[at + fields] = end;
      }
    } while (bytes[end] == separator);
    int next = window.afterLineBreak(end);
    if (next < 0) {
      return 0;
    }
    window.checkRecordSize(start, end);
    window.moveTo(next);
    return fields;
  }

  /** Fills the window after {@link #read} gave zero, or returns false at the end of the file. */
  boolean refill(TextWindow window) {
    if (window.fill()) {
      return true;
    }
    if (window.position() < window.limit()) {
      throw file.error(
          window.offset(),
          "a quote opens and never closes, so the file may be cut off." + QUOTING_ADVICE);
    }
    return false;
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

  /** Returns the index after the closing quote, or the limit if that is not in the window. */
  private int quotedEnd(TextWindow window, int start) {
    byte[] bytes = window.bytes();
    int limit = window.limit();
    int index = start + 1;
    while (index < limit && (bytes[index] != quote || bytes[index + 1] == quote)) {
      index += bytes[index] == quote ? 2 : 1;
    }
    if (index - start > dialect.maxQuotedSize() && window.lineEnd(start) < index) {
      throw file.error(
          window.offsetOf(start),
          "a quoted value runs over several lines and more than "
              + dialect.maxQuotedSize()
              + " bytes. Close its quote, or raise the table option max_quoted_size."
              + QUOTING_ADVICE);
    }
    if (index >= limit) {
      return limit;
    }
    if (!dialect.endsField(bytes[index + 1])) {
      throw file.error(
          window.offsetOf(start),
          "a quoted value is followed by '%c' instead of the separator '%c'. Write a quote inside a value twice, or set the table option separator (or skip_rows, for a title).%s"
              .formatted((char) (bytes[index + 1] & 0xff), (char) separator, QUOTING_ADVICE));
    }
    return index + 1;
  }
}
