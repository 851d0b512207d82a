package dev.mayfly.formats.csv;

/**
 * Every state that {@link CsvTokenizer} could be in after some bytes, when it is unknown what came
 * before them. A state drops out only when it would make the file malformed.
 */
final class QuoteStates {
  private static final long IMPOSSIBLE = -1;

  private final CsvDialect dialect;
  private long offset;
  private boolean atFieldStart = true;
  private boolean inPlainField = true;

  // For the two states within a quoted value, the latest offset at which it can have opened.
  private long inQuotesSince;
  private long afterQuoteSince;

  QuoteStates(CsvDialect dialect, long offset) {
    this.dialect = dialect;
    this.offset = offset;
    this.inQuotesSince = offset;
    this.afterQuoteSince = offset;
  }

  void accept(byte b) {
    if (b == dialect.quote()) {
      long opened = Math.max(atFieldStart ? offset : IMPOSSIBLE, afterQuoteSince);
      afterQuoteSince = inQuotesSince;
      inQuotesSince = opened;
      atFieldStart = false;
    } else if (dialect.endsField(b)) {
      atFieldStart |= inPlainField || afterQuoteSince != IMPOSSIBLE;
      inPlainField = false;
      afterQuoteSince = IMPOSSIBLE;
      if (CsvDialect.isLineBreak(b) && offset - inQuotesSince > dialect.maxQuotedSize()) {
        inQuotesSince = IMPOSSIBLE;
      }
    } else {
      if (b != ' ' || !dialect.spaced()) {
        inPlainField |= atFieldStart;
        atFieldStart = false;
      }
      afterQuoteSince = IMPOSSIBLE;
    }
    offset++;
  }

  /** After a line break: whether it can have ended a record. */
  boolean mayBeOutsideQuotes() {
    return atFieldStart;
  }

  /** After a line break: whether it can be part of a quoted value. */
  boolean mayBeInsideQuotes() {
    return inQuotesSince != IMPOSSIBLE;
  }
}
