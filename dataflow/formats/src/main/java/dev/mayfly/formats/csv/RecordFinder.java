package dev.mayfly.formats.csv;

import dev.mayfly.formats.text.TextFile;
import dev.mayfly.formats.text.TextWindow;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first record at or after a line start, without guessing whether that line is part of a
 * quoted value. It tries three ways, the cheapest first:
 *
 * <ol>
 *   <li>Look ahead, through bytes that the task needs anyway, for proof that it is not.
 *   <li>Follow every possible state from ever further back, until only one is left.
 *   <li>Tokenize from the file's first record.
 * </ol>
 *
 * <p>The first two rule out only readings under which a record that starts <em>before</em> the
 * answer is malformed. So they can be wrong only about a malformed file, and then the task that
 * owns the first bad record has a true start and fails the job.
 */
final class RecordFinder {
  private static final int FIRST_LOOK_BACK = 2 << 10;
  private static final int STEP_BYTES = 1 << 20;

  private final TextFile file;
  private final CsvDialect dialect;
  private final CsvTokenizer tokenizer;
  private final long firstRecord;
  private final long line;
  private final long expectedEnd;
  private long lookBack;

  /** Null while tokenizing from the first record. */
  private @Nullable QuoteStates states;

  private TextWindow window;

  /** Starts from a window at the start of a line. */
  RecordFinder(
      TextFile file, CsvDialect dialect, TextWindow window, long firstRecord, long expectedEnd) {
    this.file = file;
    this.dialect = dialect;
    this.tokenizer = new CsvTokenizer(file, dialect);
    this.window = window;
    this.firstRecord = firstRecord;
    this.line = window.offset();
    this.expectedEnd = expectedEnd;
  }

  /** The window in use, which the caller closes. It is at the record once that is found. */
  TextWindow window() {
    return window;
  }

  /** Does a bounded amount of work, and returns true when the record is found. */
  boolean step() throws IOException {
    if (lookBack > 0) {
      return states == null ? tokenize() : follow(states);
    }
    if (dialect.quote() == CsvDialect.NO_QUOTE || !mayContinueQuotedValue()) {
      return true;
    }
    restart(FIRST_LOOK_BACK);
    return false;
  }

  private boolean mayContinueQuotedValue() {
    int quote = dialect.quote();
    int ahead = 0;
    while (ahead <= dialect.maxQuotedSize() && window.buffer(ahead + 2)) {
      byte[] bytes = window.bytes();
      int index = window.position() + ahead;
      int stop = Math.min(window.limit() - 1, window.position() + dialect.maxQuotedSize() + 1);
      while (index < stop && bytes[index] != quote) {
        index++;
      }
      if (index < stop) {
        if (bytes[index + 1] != quote) {
          return dialect.endsField(bytes[index + 1]);
        }
        index += 2;
      }
      ahead = index - window.position();
    }
    return false;
  }

  private void restart(long distance) throws IOException {
    lookBack = distance;
    long origin = Math.max(firstRecord, line - distance);
    states = origin == firstRecord ? null : new QuoteStates(dialect, origin);
    window.close();
    window = file.open(origin, expectedEnd);
  }

  private boolean follow(QuoteStates possible) throws IOException {
    for (long stop = window.offset() + STEP_BYTES; window.offset() < stop; ) {
      int after = window.bufferLine();
      for (int i = window.position(); i < after; i++) {
        possible.accept(window.bytes()[i]);
      }
      boolean outside = possible.mayBeOutsideQuotes();
      boolean inside = possible.mayBeInsideQuotes();
      if (after < 0 || !(outside || inside)) {
        // The file is malformed, and the tokenizer can say where.
        restart(line + 1);
        return false;
      }
      window.moveTo(after);
      if (window.offset() >= line && outside) {
        if (inside) {
          restart(lookBack * 8);
        }
        return !inside;
      }
    }
    return false;
  }

  private boolean tokenize() {
    int[] unusedCuts = new int[1];
    long stop = Math.min(line, window.offset() + STEP_BYTES);
    while (window.offset() < stop) {
      if (tokenizer.read(window, unusedCuts, 0, 0) == 0 && !tokenizer.refill(window)) {
        return true;
      }
    }
    return window.offset() >= line;
  }
}
