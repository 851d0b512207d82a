package dev.mayfly.formats;

import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.ahead.ReadAhead;
import dev.mayfly.formats.ahead.ReadAhead.Range;
import dev.mayfly.formats.deletes.LiveRows;
import dev.mayfly.formats.file.FileKind.Syntax;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.file.Sieve;
import dev.mayfly.formats.parquet.PageBuffers;
import dev.mayfly.formats.parquet.ParquetReader;
import dev.mayfly.formats.parquet.Tails;
import dev.mayfly.formats.text.TextFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens the readers of a scan's files in turn, and keeps the read-ahead queue supplied with what
 * the later ones will need. Only the scan's thread calls it.
 */
final class Prefetcher implements AutoCloseable {
  /** A shorter read is not worth another thread, if the reader has to wait for it anyway. */
  private static final long SHORT_READ = 256 << 10;

  /** Each Parquet file that is ahead holds its footer, which can be large. */
  private static final int MOST_FOOTERS = 16;

  /**
   * Small files have small footers, and so many pass in a second that 16 would not cover a late
   * one.
   */
  private static final int MOST_SMALL_FOOTERS = 64;

  private static final long FOOTERS_WITHIN_BYTES = 256 << 20;

  private final TableFormat format;
  private final Findings findings;
  private final FileSource source;
  private final ReadAhead queue;
  private final List<FileRange> ranges;
  private final PageBuffers buffers = new PageBuffers();
  private final Sieve sieve;
  private final FolderSieve folders;
  private final Tails tails = new Tails();

  /** Files whose data is queued. */
  private final Deque<Opener> ready = new ArrayDeque<>();

  /** Parquet files whose footers are queued. They come straight after the ready ones. */
  private final Deque<ParquetReader> footers = new ArrayDeque<>();

  /** That of the last text file to be opened. */
  private @Nullable TextSource text;

  /** Made at its first use, so that other scans load none of its classes. */
  private @Nullable LiveRows liveRows;

  private int opened;
  private int footersHeld;

  /** A text reader takes a large buffer, so it is made only when its turn comes. */
  private interface Opener {
    RowReader open() throws IOException;
  }

  Prefetcher(
      TableFormat format,
      Findings findings,
      FileSource source,
      ReadAhead queue,
      List<FileRange> ranges,
      Sieve sieve) {
    this.sieve = sieve;
    this.folders = new FolderSieve(format, sieve);
    this.findings = findings;
    this.format = format;
    this.source = source;
    this.ranges = ranges;
    this.queue = queue;
  }

  /** Opens the next file. */
  RowReader next() throws IOException {
    if (ready.isEmpty()) {
      prepare();
    }
    if (text != null) {
      text.dropExpected();
    }
    Opener opener = ready.removeFirst();
    opened++;
    lookAhead();
    return opener.open();
  }

  /** Reads on while the scan is saved, or before its task is granted. */
  void expectPause() {
    queue.expectPause();
    try {
      lookAhead();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /**
   * Drops the last files, and ends the one before them at an offset.
   *
   * @return false, with nothing changed, if it has already asked for any of that file
   */
  boolean narrow(int dropped, long to) {
    int last = ranges.size() - 1 - dropped;
    if (opened + ready.size() + footers.size() > last) {
      return false;
    }
    ranges.subList(last + 1, ranges.size()).clear();
    ranges.set(last, ranges.get(last).endingAt(to));
    return true;
  }

  boolean isNearlyFetched() {
    return opened + ready.size() == ranges.size() && queue.isNearlyFetched();
  }

  /** Queues further files if the window has room for them. */
  void lookAhead() {
    while (opened + ready.size() < ranges.size()
        && footersHeld < mostFooters(opened + ready.size())
        && queue.wantsMore()) {
      prepare();
    }
  }

  private void prepare() {
    int index = opened + ready.size();
    FileRange range = ranges.get(index);
    if (footers.isEmpty() && folders.drops(range)) {
      ready.addLast(() -> Readers.open(range, format, findings, _ -> new FolderSieve.Skipped()));
      return;
    }
    if (!isParquet(range)) {
      TextSource queued = new TextSource(range);
      ready.addLast(
          () -> {
            text = queued;
            return Readers.openText(range.readFrom(queued), format, findings);
          });
      return;
    }
    queueFooters(index);
    ParquetReader reader = footers.removeFirst();
    int holds = reader.queueColumns() ? 1 : 0;
    footersHeld += holds;
    ready.addLast(
        () -> {
          footersHeld -= holds;
          return range.file().amendments() == null
              ? Readers.open(range, format, findings, _ -> reader)
              : liveRows().of(range.file(), reader);
        });
  }

  /** A footer must have come before its file's columns can be asked for, so footers go first. */
  private void queueFooters(int first) {
    long before = 0;
    for (int i = 0; i < mostFooters(first) && first + i < ranges.size(); i++) {
      FileRange range = ranges.get(first + i);
      if (!isParquet(range) || (i > 1 && before > FOOTERS_WITHIN_BYTES)) {
        return;
      }
      if (i == footers.size()) {
        if (folders.drops(range)) {
          return;
        }
        footers.addLast(
            new ParquetReader(
                range, storedFormat(range.file()), findings, queue, buffers, tails, sieve));
      }
      before += range.file().size();
    }
  }

  /** The folders of another engine's table look like Hive's, but give no column a value. */
  private TableFormat storedFormat(InputFile file) {
    Amendments amended = file.amendments();
    return amended == null ? FolderColumns.of(file, format).rest() : liveRows().formatOf(amended);
  }

  private LiveRows liveRows() {
    if (liveRows == null) {
      liveRows = new LiveRows(format, source, ranges);
    }
    return liveRows;
  }

  private int mostFooters(int index) {
    long size = Math.max(1, ranges.get(index).file().size());
    return Math.clamp(FOOTERS_WITHIN_BYTES / size, MOST_FOOTERS, MOST_SMALL_FOOTERS);
  }

  private boolean isParquet(FileRange range) {
    return Readers.syntax(range, format) == Syntax.PARQUET;
  }

  @Override
  public void close() {
    queue.close();
  }

  /** Answers a text reader's first reads from the queue, and puts its later long ones in front. */
  private final class TextSource implements FileSource {
    private record Expected(Range range, InputStream bytes) {}

    private final List<Expected> expected = new ArrayList<>(2);

    TextSource(FileRange range) {
      for (Range first : new TextFile(range, format.options()).firstReads()) {
        expected.add(new Expected(first, queue.stream(range.file(), first, false)));
      }
    }

    @Override
    public InputStream read(InputFile file, long offset, long length) throws IOException {
      for (int i = 0; i < expected.size(); i++) {
        Range range = expected.get(i).range();
        if (offset == range.start() && length == range.length()) {
          return expected.remove(i).bytes();
        }
      }
      if (length <= SHORT_READ) {
        return source.read(file, offset, length);
      }
      dropExpected();
      return queue.stream(file, new Range(offset, offset + length), true);
    }

    /** A wrong guess must not hold up the queue. */
    void dropExpected() throws IOException {
      while (!expected.isEmpty()) {
        expected.removeLast().bytes().close();
      }
    }
  }
}
