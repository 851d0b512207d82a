package dev.mayfly.formats.csv;

import dev.mayfly.formats.text.TextWindow;

/**
 * Cuts runs of ordinary rows: the right number of fields, and no quote or control character. It
 * leaves every other record to {@link CsvTokenizer}, which would cut these alike.
 *
 * <p>The tokenizer can't look for a field's end before it has found the last one. This first lists
 * all the {@link Punctuation} in a stretch of text.
 */
final class PlainRecords {
  private final byte separator;
  private final int comment;
  private final int width;
  private final FalseRows falseRows;
  private final Punctuation punctuation;

  /** Those of one stretch. The ones in {@code [next, count)} are still to be used. */
  private final int[] marks = new int[Punctuation.MOST_MARKS];

  private int next;
  private int count;
  private int stretchEnd;

  PlainRecords(CsvDialect dialect, int width, FalseRows falseRows) {
    this.separator = dialect.separator();
    this.punctuation = new Punctuation(dialect);
    this.comment = dialect.comment();
    this.width = width;
    this.falseRows = falseRows;
  }

  /** Forgets what it knows of the window, whose bytes may have moved. */
  void reset() {
    count = 0;
    next = 0;
    stretchEnd = 0;
  }

  /**
   * Moves the window past ordinary rows that start before the index {@code stop}, and notes them
   * from {@code first} on, with {@code width + 1} cuts each as {@link CsvTokenizer#read} does.
   *
   * @return the row after the last that it noted, which is at most {@code mostRows}
   */
  int cut(TextWindow window, int stop, int[] cuts, int first, int mostRows) {
    int row = first;
    while (row < mostRows && window.position() < stop) {
      while (next < count && marks[next] < window.position()) {
        next++;
      }
      int before = row;
      row = cutMarked(window, stop, cuts, row, mostRows);
      boolean needsMarks = next == count && stretchEnd <= window.limit();
      // A row that is longer than a stretch is not worth more effort.
      if (!needsMarks || (row == before && stretchEnd - window.position() >= marks.length / 2)) {
        break;
      }
      count = punctuation.list(window.bytes(), window.position(), window.limit(), marks, 0);
      next = 0;
      stretchEnd = punctuation.end();
    }
    return row;
  }

  /** Leaves {@link #next} at {@link #count} only if it stopped for want of marks. */
  private int cutMarked(TextWindow window, int stop, int[] cuts, int first, int mostRows) {
    byte[] bytes = window.bytes();
    int[] found = marks;
    int start = window.position();
    int row = first;
    int at = row * (width + 1);
    int field = 0;
    int index = next;
    for (int end = count; index < end; index++) {
      int mark = found[index];
      if (bytes[mark] == separator && field < width - 1) {
        cuts[at + ++field] = mark;
      } else if (mark >= start) {
        int after = CsvDialect.isLineBreak(bytes[mark]) ? window.afterLineBreak(mark) : -1;
        cuts[at] = start - 1;
        cuts[at + width] = mark;
        if (after < 0
            || field < width - 1
            || bytes[start] == comment
            || falseRows.doubts(bytes, cuts, at, width)) {
          break;
        }
        start = after;
        at += width + 1;
        field = 0;
        if (++row == mostRows || start >= stop) {
          break;
        }
      }
    }
    window.moveTo(start);
    next = index;
    return row;
  }
}
