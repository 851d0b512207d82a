package dev.mayfly.formats.csv;

import dev.mayfly.formats.text.TextWindow;

/**
 * Cuts a whole batch of ordinary rows that all end alike, as most batches are. The list of their
 * {@link Punctuation} is then their cuts as it stands, and only has to be checked. Any other batch
 * is left whole to {@link PlainRecords}, which would cut this one alike.
 */
final class EvenRecords {
  /** After a miss it lets so many batches pass at most, since each try costs a pass over one. */
  private static final int LONGEST_REST = 256;

  private final byte separator;
  private final int width;
  private final FalseRows falseRows;
  private final Punctuation punctuation;
  private int[] cuts = {};
  private int stride;

  /** Among the marks of the rows that were listed. */
  private int separators;

  private int rest;
  private int lastRest;

  /** The mean length of the last batch's rows, rounded up, by which it stops listing in time. */
  private int rowBytes = Punctuation.STRETCH_BYTES;

  EvenRecords(CsvDialect dialect, int width, FalseRows falseRows) {
    this.separator = dialect.separator();
    this.width = width;
    this.falseRows = falseRows;
    this.punctuation = new Punctuation(dialect);
  }

  /**
   * Each row's are as {@link CsvTokenizer#read} sets them, but its last may be the next's first.
   */
  int[] cuts() {
    return cuts;
  }

  /** How far apart two rows' cuts begin. */
  int stride() {
    return stride;
  }

  /**
   * Moves the window past a batch of rows that end before the index {@code stop}.
   *
   * @return their number, or 0 if it has left the window as it was
   */
  int cut(TextWindow window, int stop, int mostRows) {
    if (rest > 0) {
      rest--;
      return 0;
    }
    int start = window.position();
    int rows = list(window.bytes(), start, stop, mostRows);
    if (rows == 0) {
      return 0;
    } else if (!areEven(window.bytes(), rows)
        || falseRows.doubtsAny(window.bytes(), cuts, stride, rows)) {
      lastRest = Math.min(LONGEST_REST, 2 * lastRest + 1);
      rest = lastRest;
      return 0;
    }
    lastRest = 0;
    window.moveTo(cuts[rows * stride] + 1);
    rowBytes = (window.position() - start) / rows + 1;
    return rows;
  }

  /** Returns how many whole rows the marks make, if they are even. */
  private int list(byte[] bytes, int start, int stop, int mostRows) {
    int room =
        1 + Math.min(mostRows * (width + 1), Math.max(0, stop - start)) + Punctuation.MOST_MARKS;
    if (cuts.length < room) {
      cuts = new int[room];
    }
    cuts[0] = start - 1;
    stride = width;
    separators = 0;
    int count = 1;
    for (int from = start; from < stop && count <= mostRows * stride; from = punctuation.end()) {
      long expected = (long) (mostRows + 1 - count / stride) * rowBytes;
      count = punctuation.list(bytes, from, (int) Math.min(stop - 1, from + expected), cuts, count);
      separators += punctuation.separatorsFrom(bytes, from);
      stride = count > width && bytes[cuts[width]] == '\r' ? width + 1 : width;
    }
    int last = Math.min(count - 1, mostRows * stride);
    while (last > 0 && cuts[last] >= stop) {
      last--;
    }
    int rows = last / stride;
    for (int index = rows * stride + 1; index < count; index++) {
      separators -= bytes[cuts[index]] == separator ? 1 : 0;
    }
    return rows;
  }

  /** If each row ends where it should, the count shows whether all other marks are separators. */
  private boolean areEven(byte[] bytes, int rows) {
    int[] marks = cuts;
    int step = stride;
    int wrong = separators - rows * (width - 1);
    for (int row = 1; row <= rows; row++) {
      wrong |= bytes[marks[row * step]] ^ '\n';
    }
    for (int at = width; step > width && at < rows * step; at += step) {
      wrong |= (bytes[marks[at]] ^ '\r') | (marks[at + 1] - marks[at] - 1);
    }
    return wrong == 0;
  }
}
