package dev.mayfly.formats.csv;

import dev.mayfly.api.task.Finding.Allowance;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.text.ByteOrderMark;
import dev.mayfly.formats.text.TextFile;
import dev.mayfly.formats.text.TextWindow;
import java.io.IOException;
import java.util.function.IntPredicate;

/**
 * Finds the first record at or after a line start, without guessing whether that line is part of a
 * quoted value.
 *
 * <p>A line either starts a record or lies inside quotes, so the text after it has two readings.
 * The second is nearly always malformed at once. If not, this follows both from ever further back,
 * until they meet or one is ruled out. It passes bad quotes just as the reader does, so the answer
 * is the same for a malformed file too.
 *
 * <p>A reading is also ruled out if it has more bad records before the line than the table allows,
 * or one that is too long. Were it the true one, an earlier task would fail the job.
 */
final class RecordFinder {
  private static final int FIRST_LOOK_BACK = 2 << 10;
  private static final int STEP_BYTES = 1 << 20;

  /** What a search looks back before it goes to a sure record, besides a quoted value's size. */
  private static final int FAR = 1 << 20;

  private static final long RULED_OUT = Long.MAX_VALUE;

  /** One way to read the text: where its next record starts, and how many before were bad. */
  private static final class Reading {
    long next;
    long bad;
  }

  private final TextFile file;
  private final CsvDialect dialect;
  private final CsvTokenizer tokenizer;
  private final IntPredicate isWidth;
  private final long mostBad;
  private final long line;
  private final long expectedEnd;

  /** The latest offset before the line at which a record surely starts. */
  private long sure;

  private long lookBack;
  private boolean forked;
  private Reading behind = new Reading();
  private Reading ahead = new Reading();
  private TextWindow window;

  /**
   * Starts from a window at the start of a line.
   *
   * @param isWidth whether a sound record may have so many fields
   * @param sure where some record before the line starts
   */
  RecordFinder(
      TextFile file,
      CsvDialect dialect,
      IntPredicate isWidth,
      Allowance badRecords,
      TextWindow window,
      long sure,
      long expectedEnd) {
    this.file = file;
    this.dialect = dialect;
    this.tokenizer = new CsvTokenizer(dialect);
    this.isWidth = isWidth;
    this.mostBad = badRecords.isShare() ? Long.MAX_VALUE : badRecords.records();
    this.window = window;
    this.line = window.offset();
    this.sure = sure;
    this.expectedEnd = expectedEnd;
  }

  /** The window in use, which the caller closes. It is at the record once that is found. */
  TextWindow window() {
    return window;
  }

  /** Where a search that is saved now can go on. */
  long sure() {
    return sure;
  }

  /** Gives up on looking back, since an earlier attempt did. */
  void goToSureRecord() throws IOException {
    reopen(sure);
    fork(RULED_OUT);
  }

  /** Does a bounded amount of work, and returns true when the record is found. */
  boolean step() throws IOException {
    if (!forked) {
      fork(dialect.quote() == CsvDialect.NO_QUOTE ? RULED_OUT : endFromInsideQuotes());
    }
    for (long stop = Math.min(line, behind.next + STEP_BYTES); behind.next < stop; ) {
      passRecord();
    }
    moveTo(behind.next);
    if (behind.next >= line && ahead.next != RULED_OUT) {
      lookFurtherBack();
      return false;
    }
    return behind.next >= line;
  }

  private void fork(long otherStart) {
    behind = new Reading();
    behind.next = window.offset();
    ahead = new Reading();
    ahead.next = otherStart;
    forked = true;
  }

  /** Where the record ends that the window's line would be inside of. The window stays. */
  private long endFromInsideQuotes() {
    long start = window.offset();
    int count;
    do {
      count = tokenizer.pass(window, true);
    } while (count == 0 && canGoOn());
    long end = count > 0 ? window.offset() : RULED_OUT;
    moveTo(start);
    return end;
  }

  private void passRecord() {
    moveTo(behind.next);
    int count;
    do {
      count = tokenizer.pass(window, false);
    } while (count == 0 && canGoOn());
    int start = (int) (behind.next - window.offsetOf(0));
    boolean blank =
        count == 1
            && window.isBlank(ByteOrderMark.past(window.bytes(), start), window.lineEnd(start));
    behind.bad +=
        blank || count == CsvTokenizer.COMMENT || (count > 0 && isWidth.test(count)) ? 0 : 1;
    if (ahead.next == RULED_OUT) {
      if (count == 0 || count == CsvTokenizer.TOO_LONG) {
        throw window.tooLong(start);
      }
      sure = behind.next;
      behind.next = window.offset();
      return;
    }
    boolean impossible = count == 0 || count == CsvTokenizer.TOO_LONG || behind.bad > mostBad;
    behind.next = impossible || window.offset() == ahead.next ? RULED_OUT : window.offset();
    if (behind.next > ahead.next) {
      Reading passed = ahead;
      ahead = behind;
      behind = passed;
    }
  }

  /** Adds to the window, unless the file has ended or the record is too long already. */
  private boolean canGoOn() {
    boolean ended = window.ended();
    return window.limit() - 1 - window.position() <= TableOptions.MAX_RECORD_SIZE
        && (window.fill() || !ended);
  }

  private void moveTo(long offset) {
    window.moveTo((int) (offset - window.offsetOf(0)));
  }

  private void lookFurtherBack() throws IOException {
    boolean farEnough = lookBack >= FAR + 2L * dialect.maxQuotedSize();
    lookBack =
        Math.min(FAR + 2L * dialect.maxQuotedSize(), Math.max(FIRST_LOOK_BACK, lookBack * 8));
    if (farEnough || line - lookBack <= sure) {
      goToSureRecord();
    } else {
      reopen(line - lookBack);
      window.skipLine();
      forked = false;
    }
  }

  private void reopen(long offset) throws IOException {
    window.close();
    window = file.open(offset, expectedEnd);
  }
}
