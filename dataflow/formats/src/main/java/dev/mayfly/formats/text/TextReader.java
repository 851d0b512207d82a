package dev.mayfly.formats.text;

import dev.mayfly.api.data.Batch;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.file.Bookmark;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.RowReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * What CSV and JSON Lines share: reading a file's head, getting to the range's first record or the
 * saved one, and stopping at the range's end. The cursor is the next record's offset in the text.
 */
public abstract class TextReader implements RowReader {
  private static final int SKIP_STEP_BYTES = 8 << 20;

  private enum Phase {
    HEAD,
    FINDING,
    SKIPPING,
    ROWS
  }

  protected final TableFormat format;
  protected final TextFile file;
  protected final Findings findings;
  protected TextWindow window;

  /** Records that start at or after this offset belong to another task. */
  protected final long end;

  private final FileRange range;
  private Phase phase = Phase.HEAD;
  private long cursor;
  private long firstRecord;
  private int[] rowStarts = new int[64];

  protected TextReader(FileRange range, TableFormat format, Findings findings) {
    this.findings = findings;
    this.range = range;
    this.format = format;
    this.cursor = range.cursor();
    this.file = new TextFile(range, format.options());
    this.end = file.seekable() ? range.to() : Long.MAX_VALUE;
    this.window = range.isAtStart() ? file.open(0, end) : file.openHead();
  }

  /** Moves the window, which is past any byte order mark, to the file's first record. */
  protected abstract void readHead();

  /** Whether a task at the file's start needs {@link #findRecord} too. */
  protected boolean isHeadInDoubt() {
    return false;
  }

  /**
   * Takes a bounded step from the byte before the range towards its first record.
   *
   * @return true once the window is there
   */
  protected abstract boolean findRecord(long firstRecord) throws IOException;

  /** What lets {@link #findRecord} go on in a later attempt. */
  protected Bookmark searched() {
    return Bookmark.NONE;
  }

  /** Reads records that are wholly in the window and start before {@link #end}, without filling. */
  protected abstract void readRows(Batch batch, int maxRows);

  @Override
  public final boolean read(Batch batch, int maxRows) throws IOException {
    if (phase == Phase.HEAD && !begin()) {
      return false;
    }
    if (phase == Phase.FINDING && findRecord(firstRecord)) {
      phase = Phase.ROWS;
    }
    if (phase == Phase.SKIPPING && skipToCursor()) {
      file.noteLine(window, range.bookmark().line());
      phase = Phase.ROWS;
    }
    if (phase != Phase.ROWS) {
      return true;
    }
    cursor = window.offset();
    readRows(batch, maxRows);
    if (window.offset() == cursor) {
      if (cursor >= end || (!window.fill() && window.position() == window.limit())) {
        return false;
      }
      readRows(batch, maxRows);
    }
    cursor = window.offset();
    return true;
  }

  /** Returns false if the range surely holds no record. */
  private boolean begin() throws IOException {
    boolean resuming = cursor != FileRange.UNKNOWN;
    if (resuming ? cursor >= end : range.from() > 0 && !file.seekable()) {
      return false;
    }
    enterText();
    readHead();
    firstRecord = window.offset();
    phase = Phase.ROWS;
    if (resuming) {
      window.close();
      window = file.resume(cursor, range.bookmark().mark(), end);
      phase = Phase.SKIPPING;
    } else if (range.from() > firstRecord) {
      // The byte before the range tells whether a record starts exactly at it.
      window.close();
      window = file.open(range.from() - 1, end);
      phase = Phase.FINDING;
    } else if (isHeadInDoubt()) {
      phase = Phase.FINDING;
    }
    return true;
  }

  /** Refuses a file that is not text, and passes any byte order mark. */
  private void enterText() {
    window.buffer(ForeignBytes.HEAD);
    int length = Math.min(ForeignBytes.HEAD, window.limit());
    String problem = ForeignBytes.problem(window.bytes(), length, file.isTranscoded());
    if (problem != null && !range.file().isPublished()) {
      throw file.error(0, problem);
    }
    if (length >= ByteOrderMark.LENGTH) {
      window.moveTo(ByteOrderMark.past(window.bytes(), 0));
    }
  }

  // A compressed stream can only be read from a mark.
  private boolean skipToCursor() {
    long stop = Math.min(cursor, window.offset() + SKIP_STEP_BYTES);
    while (window.offsetOf(window.limit()) < stop) {
      // A carriage return can't be counted as a line's end without the byte after it.
      window.moveTo(Math.max(window.position(), window.limit() - 1));
      if (!window.fill()) {
        // Only the line feed that a window adds to an unfinished last line can lie beyond.
        window.moveTo(window.limit());
        return true;
      }
    }
    window.moveTo(window.position() + (int) (stop - window.offset()));
    return stop == cursor;
  }

  /**
   * Sets aside the record at an index of the window, or fails if the table allows no more.
   *
   * @return false, for callers that ask whether the record is a row
   */
  protected final boolean reject(int index, String problem) {
    long offset = window.offsetOf(index);
    long allowed = format.options().maxBadRecords().records();
    if (!findings.allowsBadRecord()) {
      throw file.error(
          offset,
          allowed == 0
              ? problem
              : problem
                  + " That is more bad records than max_bad_records = "
                  + allowed
                  + " allows.");
    }
    findings.setAside(range.file(), offset, file.lineOf(window, index), problem);
    return false;
  }

  /** Takes rows out of a batch. */
  protected final void drop(Batch batch, BitSet dropped) {
    int[] kept = IntStream.range(0, batch.size()).filter(row -> !dropped.get(row)).toArray();
    Batch copy = batch.emptyCopy();
    copy.appendRows(batch, kept, 0, kept.length);
    batch.clear();
    batch.appendRange(copy, 0, kept.length);
    for (int row = 0; row < kept.length; row++) {
      rowStarts[row] = rowStarts[kept[row]];
    }
  }

  /** Notes where in the window a row of this batch starts. */
  protected final void noteRow(int row, int index) {
    if (row == rowStarts.length) {
      rowStarts = Arrays.copyOf(rowStarts, row * 4);
    }
    rowStarts[row] = index;
  }

  /** Notes that each row starts just after one of these indexes, which lie so far apart. */
  protected final void noteRows(int[] before, int stride, int rows) {
    if (rowStarts.length < rows) {
      rowStarts = new int[2 * rows];
    }
    for (int row = 0; row < rows; row++) {
      rowStarts[row] = before[row * stride] + 1;
    }
  }

  @Override
  public final String place(int row) {
    return file.place(window.offsetOf(rowStarts[row]));
  }

  @Override
  public final long cursor() {
    return cursor;
  }

  @Override
  public final Bookmark bookmark() {
    return switch (phase) {
      case HEAD -> range.bookmark();
      case FINDING -> searched();
      case SKIPPING -> new Bookmark(range.bookmark().line(), window.markBefore(cursor));
      case ROWS -> new Bookmark(file.knownLine(window), window.markBefore(cursor));
    };
  }

  @Override
  public final long progress() {
    return Math.min(range.file().size(), file.seekable() ? cursor : window.storedOffset());
  }

  @Override
  public void close() throws IOException {
    window.close();
  }
}
