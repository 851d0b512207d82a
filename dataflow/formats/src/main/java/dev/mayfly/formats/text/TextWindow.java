package dev.mayfly.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.compressed.Decompressor;
import dev.mayfly.formats.compressed.Mark;
import dev.mayfly.formats.file.RangeStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A buffer that slides over a text file. The unread bytes are {@code [position, limit)}.
 *
 * <p>Two invariants spare scanners their bounds checks. The byte at {@code limit} is always a line
 * feed that is not part of the file, with room after it to load a whole word. And a file's last
 * line always ends in a line feed, which is added if it is missing.
 */
public final class TextWindow implements Closeable {
  private static final int PADDING = 16;

  /** A slow stream yields what it has after this long, so that steps stay short. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(5).toNanos();

  private final TextFile file;
  private final RangeStream stored;
  private final Mark origin;
  private final long expectedEnd;
  private final boolean countsLines;
  private final Rereading rereading;
  private @Nullable InputStream decoded;
  private @Nullable Decompressor decompressor;
  private byte[] bytes;
  private long base;
  private int position;
  private int limit;
  private boolean ended;
  private int counted;
  private long lines;

  TextWindow(
      TextFile file,
      RangeStream stored,
      Mark from,
      long expectedEnd,
      int capacity,
      boolean countsLines) {
    this.file = file;
    this.rereading = new Rereading(file.lifetime());
    this.stored = stored;
    this.base = from.text();
    this.origin = from;
    this.countsLines = countsLines;
    this.expectedEnd = expectedEnd;
    this.bytes = new byte[capacity + PADDING];
    bytes[0] = '\n';
  }

  /** The buffer. A {@link #fill} may replace it and move its contents. */
  public byte[] bytes() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int limit() {
    return limit;
  }

  /** Marks everything before an index as read. */
  public void moveTo(int index) {
    position = index;
  }

  /** The offset in the text of {@link #position}. */
  public long offset() {
    return base + position;
  }

  /** The offset in the text of an index. */
  public long offsetOf(int index) {
    return base + index;
  }

  /** Whether the file's last byte is in the window. */
  public boolean ended() {
    return ended;
  }

  /** The offset at which the window was opened. */
  long origin() {
    return origin.text();
  }

  /** Counts the line breaks from the origin to an index. The window must keep count. */
  long linesBefore(int index) {
    for (; counted < index; counted++) {
      lines += endsLine(counted) ? 1 : 0;
    }
    while (counted > index) {
      lines -= endsLine(--counted) ? 1 : 0;
    }
    return lines;
  }

  private boolean endsLine(int index) {
    return bytes[index] == '\n' || (bytes[index] == '\r' && bytes[index + 1] != '\n');
  }

  /** The nearest place before an offset at which a window could be opened again. */
  Mark markBefore(long offset) {
    return decompressor == null ? origin : decompressor.markBefore(offset);
  }

  long storedOffset() {
    return stored.offset();
  }

  /** Adds bytes after the unread ones, or returns false at the end of the file. */
  public boolean fill() {
    if (ended) {
      return false;
    }
    int unread = limit - position;
    checkRecordSize(position, limit - 1);
    if (countsLines) {
      linesBefore(position);
      counted = 0;
    }
    System.arraycopy(bytes, position, bytes, 0, unread);
    base += position;
    position = 0;
    limit = unread;
    // Reading in proportion keeps the rescanning of one long record linear.
    int wanted = unread + 1 + unread / 4;
    if (wanted > bytes.length - PADDING) {
      bytes = Arrays.copyOf(bytes, 2 * wanted + PADDING);
    }
    try {
      read(wanted);
    } catch (IOException e) {
      throw file.undecodable(e, stored.offset());
    }
    if (ended && limit > 0 && bytes[limit - 1] != '\n') {
      bytes[limit++] = '\n';
    }
    bytes[limit] = '\n';
    return limit > unread;
  }

  private void read(int wanted) throws IOException {
    if (decoded == null) {
      decoded = file.decode(stored, origin);
      decompressor = decoded instanceof Decompressor marking ? marking : null;
    }
    // This also lets go of the marks that are behind the window.
    Mark resumable = markBefore(base);
    // A buffer that once had to grow is not filled again, or it would not stay in the cache.
    int capacity = Math.min(bytes.length - PADDING, Math.max(wanted, TextFile.WINDOW_SIZE));
    long began = System.nanoTime();
    long deadline = began + PATIENCE_NANOS;
    while (limit < wanted
        || (limit < capacity && base + limit < expectedEnd && System.nanoTime() - deadline < 0)) {
      int count = decoded.read(bytes, limit, capacity - limit);
      if (count < 0) {
        ended = true;
        return;
      }
      limit += count;
    }
    if (!file.seekable()) {
      checkResumable(resumable, System.nanoTime() - began);
    }
  }

  private void checkResumable(Mark resumable, long readNanos) {
    long reached = base + limit;
    long next = decompressor == null ? 0 : decompressor.noMarkBefore();
    if (next == Long.MAX_VALUE) {
      next = (long) ((double) reached * (double) file.size() / (double) stored.offset());
    }
    rereading.note(resumable.text(), reached, next, readNanos);
    if (rereading.outlastsALife()) {
      throw file.outlastsALife(rereading.estimate());
    }
  }

  /** Refuses a record at {@code [start, end)} that is over the limit. */
  public void checkRecordSize(int start, int end) {
    if (end - start > TableOptions.MAX_RECORD_SIZE) {
      throw tooLong(start);
    }
  }

  /** The refusal of the record at an index, which is over the limit. */
  public BadInputException tooLong(int start) {
    return file.error(offsetOf(start), "the record is longer than the limit of 16 MiB.");
  }

  /** Returns the index of the first line break from {@code index} on, which may be the limit. */
  public int lineEnd(int index) {
    int end = index;
    while (bytes[end] != '\n' && bytes[end] != '\r') {
      end++;
    }
    return end;
  }

  /** Returns the text from an index to the end of its line. */
  public String line(int start) {
    return new String(bytes, start, lineEnd(start) - start, UTF_8);
  }

  /** Returns the index after the line break at {@code end}, or -1 if more bytes must tell. */
  public int afterLineBreak(int end) {
    int after = end + (bytes[end] == '\r' && bytes[end + 1] == '\n' ? 2 : 1);
    return after > limit ? -1 : after;
  }

  /** Buffers the rest of this line and returns the index after it, or -1 at the end of the file. */
  public int bufferLine() {
    int after;
    do {
      after = afterLineBreak(lineEnd(position));
    } while (after < 0 && fill());
    return after;
  }

  /** Moves to the start of the next line, or returns false at the end of the file. */
  public boolean skipLine() {
    int after = bufferLine();
    position = Math.max(position, after);
    return after >= 0;
  }

  /** Buffers at least {@code count} unread bytes, or returns false if the file has fewer. */
  public boolean buffer(int count) {
    while (limit - position < count) {
      if (!fill()) {
        return false;
      }
    }
    return true;
  }

  /** Whether {@code [from, to)} holds only spaces and tabs. */
  public boolean isBlank(int from, int to) {
    for (int i = from; i < to; i++) {
      if (bytes[i] != ' ' && bytes[i] != '\t') {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    (decoded == null ? stored : decoded).close();
  }
}
