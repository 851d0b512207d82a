package dev.mayfly.formats;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.formats.ahead.ReadAhead;
import dev.mayfly.formats.file.Bookmark;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.formats.file.Share;
import dev.mayfly.formats.file.Sieve;
import dev.mayfly.formats.text.TextFile;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records, Parquet rows and whole compressed files that start in one task's range. One
 * thread uses it.
 *
 * <p>The position is never before the start of anything that the scan has begun, and nothing that
 * it has yet to begin is lost by passing it, because the saved state says where to go on. So the
 * range can be cut anywhere after the position: the scan finishes what it began, even past the cut,
 * and the new task skips that.
 */
public final class Scan implements Closeable {
  private static final int STATE_VERSION = 2;

  private final List<InputFile> files = new ArrayList<>();
  private final TableFormat format;
  private final Supplier<Prefetcher> prefetch;
  private final Findings findings;
  private final Batch batch;
  private final Sieve sieve = new Sieve();
  private Prefetcher readers;

  /** Whether the readers have been told to read past the end, which has moved since. */
  private boolean overshoots;

  private long end;
  private long position;

  // The current file, the position of its first byte, and its reader's cursor.
  private int index;
  private long base;
  private long cursor = FileRange.UNKNOWN;
  private Bookmark restored = Bookmark.NONE;
  private @Nullable RowReader reader;
  private String folder = "";

  /** Whether the current file can only be read on from a mark. */
  private boolean whole;

  // The last mark in such a file, as an offset in its text, and when the reader was there.
  private long markedText;
  private long markedAtNanos;

  Scan(
      TableFormat format,
      FileSource source,
      Duration lifetime,
      long bytesInALife,
      Speeds speeds,
      FileList planned,
      long position,
      long end,
      @Nullable DataInput state)
      throws IOException {
    this.format = format;
    this.findings = new Findings(format);
    this.batch = format.newBatch();
    this.position = position;
    this.end = end;
    long start = 0;
    for (InputFile file : planned.files()) {
      if (start < end) {
        files.add(file);
      }
      start += file.size();
    }
    int savedIndex = 0;
    if (state != null) {
      if (state.readByte() != STATE_VERSION) {
        throw new BadInputException("This checkpoint was saved by another version of Mayfly.");
      }
      savedIndex = state.readInt();
      cursor = state.readLong();
      restored = Bookmark.read(state);
    }
    while (index < files.size()
        && (state == null ? base + files.get(index).size() <= position : index < savedIndex)) {
      base += files.get(index++).size();
    }
    this.prefetch =
        () ->
            new Prefetcher(
                format,
                findings,
                source,
                new ReadAhead(
                    source,
                    speeds.bytesPerRead(planned.readers()),
                    ReadAhead.windowFor(bytesInALife)),
                unreadRanges(source, lifetime, planned.share()),
                sieve);
    this.readers = prefetch.get();
    catchUp();
  }

  /**
   * Fetches again what an earlier attempt had in memory, and closes the scan if that fails. As
   * steps, it would pass for work, and every life might be handed off before its first row.
   */
  private void catchUp() throws IOException {
    if (cursor == FileRange.UNKNOWN || position >= end || index >= files.size()) {
      return;
    }
    boolean done = false;
    try {
      openNext().catchUp();
      done = true;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (OutOfMemoryError e) {
      throw namingTheFile(e);
    } finally {
      if (!done) {
        close();
      }
    }
  }

  private List<FileRange> unreadRanges(FileSource source, Duration lifetime, Share planned) {
    List<FileRange> ranges = new ArrayList<>();
    long start = base;
    for (InputFile file : files.subList(index, files.size())) {
      long from = Math.max(0, position - start);
      long to = Math.min(file.size(), end - start);
      Share share = planned.inFile(start, file.size());
      ranges.add(
          ranges.isEmpty()
              ? new FileRange(source, lifetime, file, share, from, to, cursor, restored)
              : new FileRange(
                  source, lifetime, file, share, from, to, FileRange.UNKNOWN, Bookmark.NONE));
      start += file.size();
    }
    return ranges;
  }

  /** Lets readers leave out the rows that fail a test of some of the batches' columns. */
  public void offer(List<Integer> columns, RowTest test) {
    List<String> names = format.neededNames();
    // Readers know the columns by their names.
    if (Set.copyOf(names).size() == names.size()) {
      sieve.add(columns.stream().map(names::get).toList(), test);
    }
  }

  /**
   * Does a bounded step, and returns its rows: the needed columns, in their order. The batch may be
   * empty, and the next call overwrites it.
   *
   * @return null once the range is covered
   * @throws BadInputException if the data is bad
   */
  public @Nullable Batch next(int maxRows) throws IOException {
    batch.clear();
    if (position >= end || index >= files.size()) {
      position = end;
      return null;
    }
    try {
      if (overshoots && (reader == null || (!whole && end < base + files.get(index).size()))) {
        reopen();
      }
      RowReader current = reader == null ? openNext() : reader;
      folder = files.get(index).folder();
      if (current.read(batch, maxRows)) {
        cursor = current.cursor();
        if (cursor != FileRange.UNKNOWN) {
          advance(base + current.progress());
        }
      } else {
        current.close();
        reader = null;
        cursor = FileRange.UNKNOWN;
        restored = Bookmark.NONE;
        base += files.get(index++).size();
        advance(base);
      }
      if (!overshoots) {
        readers.lookAhead();
      }
      return batch;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (OutOfMemoryError e) {
      throw namingTheFile(e);
    }
  }

  private OutOfMemoryError namingTheFile(OutOfMemoryError e) {
    String file = files.get(Math.min(index, files.size() - 1)).name();
    return (OutOfMemoryError)
        new OutOfMemoryError(e.getMessage() + ", while it read " + file).initCause(e);
  }

  /** Ends the range earlier, at any place beyond the position. */
  public void narrow(long newEnd) {
    int last = index;
    long start = base;
    while (start + files.get(last).size() < newEnd) {
      start += files.get(last++).size();
    }
    end = newEnd;
    overshoots = overshoots || !readers.narrow(files.size() - 1 - last, end - start);
    files.subList(last + 1, files.size()).clear();
  }

  /** Goes on as a resumed scan would. */
  private void reopen() throws IOException {
    restored = reader == null ? restored : reader.bookmark();
    close();
    reader = null;
    readers = prefetch.get();
    overshoots = false;
  }

  private RowReader openNext() throws IOException {
    FileKind kind = FileKind.of(files.get(index), format.options());
    whole =
        kind.syntax() != FileKind.Syntax.PARQUET && !TextFile.isSeekable(kind, format.options());
    markedText = restored.mark().text();
    markedAtNanos = System.nanoTime();
    reader = readers.next();
    return reader;
  }

  /** How long it has read since the last place at which it could resume. Ask after each batch. */
  public Duration sinceResumable() {
    if (reader == null || !whole) {
      return Duration.ZERO;
    }
    long text = reader.bookmark().mark().text();
    if (text != markedText) {
      markedText = text;
      markedAtNanos = System.nanoTime();
    }
    return Duration.ofNanos(System.nanoTime() - markedAtNanos);
  }

  /** Reads ahead while no batch is asked for: during a save, or before the task is granted. */
  public void expectPause() {
    if (!overshoots) {
      readers.expectPause();
    }
  }

  /** Whether it is time to ask for the next task's input, if the link is not to idle. */
  public boolean isNearlyFetched() {
    return readers.isNearlyFetched();
  }

  // The position reaches the end only when nothing is left.
  private void advance(long reached) {
    position = Math.max(position, Math.min(reached, end - 1));
  }

  /** Whether this attempt has met each needed column in some file. */
  public boolean hasFoundEveryColumn() {
    return findings.hasFoundEveryColumn();
  }

  /** Returns what the scan has found since the last call, for the task to report. */
  public List<Finding> takeFindings() {
    return findings.take();
  }

  /** How far the scan has come. It equals the range's end once {@link #next} has returned null. */
  public long position() {
    return position;
  }

  /**
   * Writes what resumes the scan after the last batch: a few bytes, 40 for each Parquet column, or
   * 33 KB in a gzip file.
   */
  public void save(DataOutput state) throws IOException {
    state.writeByte(STATE_VERSION);
    state.writeInt(index);
    state.writeLong(cursor);
    (reader == null ? restored : reader.bookmark()).write(state);
  }

  /** Names a row of the last batch for an error, such as {@code a.csv line 12}. It can be slow. */
  public String place(int row) {
    return reader == null || row < 0 || row >= batch.size()
        ? "input position " + position
        : reader.place(row);
  }

  /** The {@linkplain InputFile#folder folder} of the file that the last rows came from. */
  public String folder() {
    return folder;
  }

  /** The key of the file that the last batch came from, or null. */
  public @Nullable String file() {
    return reader == null ? null : files.get(index).key();
  }

  @Override
  public void close() throws IOException {
    readers.close();
    if (reader != null) {
      reader.close();
    }
  }
}
