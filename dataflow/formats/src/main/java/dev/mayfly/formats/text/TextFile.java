package dev.mayfly.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.JobCodeException;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.ahead.ReadAhead.Range;
import dev.mayfly.formats.compressed.Decompressor;
import dev.mayfly.formats.compressed.LongWindowException;
import dev.mayfly.formats.compressed.Mark;
import dev.mayfly.formats.compressed.Transcoder;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Compression;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.RangeStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** A text file as UTF-8. Offsets count those bytes, after any decompression and transcoding. */
public final class TextFile {
  private static final Duration LINE_COUNTING_LIMIT = Duration.ofSeconds(20);

  /** Lines are counted inside one step, which must fit in what a worker keeps for its hand-off. */
  private static final int LINE_COUNTS_IN_A_LIFE = 30;

  /** Asked for beyond a range's end, so that its last record seldom needs another request. */
  private static final int OVERLAP = 1024;

  private static final int COMPRESSED_HEAD = 128 << 10;

  static final int WINDOW_SIZE = 256 << 10;

  private final FileRange range;
  private final Compression compression;
  private final Charset charset;
  private final boolean seekable;

  /** Counting costs time, so only a scan that may set records aside does it as it goes. */
  private final boolean countsLines;

  private long knownOffset;
  private long knownLine = 1;

  public TextFile(FileRange range, TableOptions options) {
    this.range = range;
    FileKind kind = FileKind.of(range.file(), options);
    this.compression = kind.compression();
    this.seekable = isSeekable(kind, options);
    this.charset = range.file().written() != null ? UTF_8 : Charset.forName(options.encoding());
    this.countsLines = options.maxBadRecords().allowsAny();
  }

  /** Whether offsets are those of the stored file, so that reading can start at any of them. */
  public static boolean isSeekable(FileKind kind, TableOptions options) {
    return kind.compression() == Compression.NONE
        && Charset.forName(options.encoding()).equals(UTF_8);
  }

  public boolean seekable() {
    return seekable;
  }

  public long size() {
    return range.file().size();
  }

  Duration lifetime() {
    return range.lifetime();
  }

  /** The reads with which a reader of the range will probably begin, in their order. */
  public List<Range> firstReads() {
    if (range.isAtStart()) {
      return List.of(new Range(0, readEnd(range.to())));
    }
    boolean resumes = range.cursor() != FileRange.UNKNOWN;
    long rows = resumes ? range.cursor() : range.from() - 1;
    if (seekable() ? rows >= range.to() : !resumes) {
      return List.of();
    }
    long start = seekable() ? rows : range.bookmark().mark().stored();
    return List.of(new Range(0, headEnd()), new Range(start, readEnd(range.to())));
  }

  private long headEnd() {
    return Math.min(range.file().size(), seekable() ? OVERLAP : COMPRESSED_HEAD);
  }

  /** Where the first request of a window ends, if its records are expected to end here. */
  private long readEnd(long expectedEnd) {
    long size = range.file().size();
    return seekable() ? Math.min(size, expectedEnd + OVERLAP) : size;
  }

  /** Opens a window at an offset, which must be zero unless the file is {@link #seekable}. */
  public TextWindow open(long offset, long expectedEnd) {
    return open(plain(offset), readEnd(Math.max(offset, expectedEnd)), countsLines);
  }

  /** Opens a window for the file's head only. */
  TextWindow openHead() {
    return open(Mark.START, headEnd(), countsLines);
  }

  /** Opens a window as near before a saved cursor as the file allows. */
  TextWindow resume(long cursor, Mark mark, long expectedEnd) {
    return seekable() ? open(cursor, expectedEnd) : open(mark, range.file().size(), countsLines);
  }

  /** An offset of a file that is {@link #seekable}. */
  public static Mark plain(long offset) {
    return new Mark(offset, offset, Mark.START.state());
  }

  private TextWindow open(Mark from, long end, boolean counting) {
    RangeStream stored = new RangeStream(range.source(), range.file(), from.stored(), end);
    int capacity =
        Math.clamp((end - from.stored()) * (seekable() ? 1 : 8) + 1, OVERLAP, WINDOW_SIZE);
    return new TextWindow(
        this, stored, from, seekable() ? end : Long.MAX_VALUE, capacity, counting);
  }

  /** The text of a stream that is at a mark. */
  InputStream decode(InputStream stored, Mark from) throws IOException {
    return isTranscoded()
        ? Transcoder.open(below -> decompress(stored, below), charset, from)
        : decompress(stored, from);
  }

  private InputStream decompress(InputStream stored, Mark from) {
    return compression == Compression.NONE ? stored : Decompressor.open(compression, stored, from);
  }

  /** Whether offsets in the text differ from those of the decompressed bytes. */
  boolean isTranscoded() {
    return !charset.equals(UTF_8);
  }

  /** What the table's encoding makes of UTF-8's byte order mark. Empty for UTF-8 itself. */
  public byte[] garbledMark() {
    String text = new String(ByteOrderMark.bytes(), charset);
    return isTranscoded() && text.indexOf('\ufffd') < 0 ? text.getBytes(UTF_8) : new byte[0];
  }

  /** Explains a failure of the stream that decompresses and transcodes. */
  BadInputException undecodable(IOException cause, long storedOffset) {
    String problem =
        switch (cause) {
          case CharacterCodingException _ ->
              "is not " + charset + " text. Set the table option encoding";
          case LongWindowException _ -> cause.getMessage();
          default ->
              "is cut off, damaged or not compressed as its name or the table option compression"
                  + " says ("
                  + cause
                  + ")";
        };
    return new BadInputException(
        "%s, within its first %d bytes, %s.".formatted(range.file().key(), storedOffset, problem),
        cause);
  }

  /** Another worker may be faster, so this fails the attempt, and only in the end the job. */
  JobCodeException outlastsALife(Duration needed) {
    boolean shifts = !Transcoder.canResumeIn(charset);
    String start = shifts ? "a file in " + charset : "a zstd frame";
    String remedy = shifts ? "Convert it to UTF-8" : "Compress it with pzstd or gzip";
    return new JobCodeException(
        ("%s: is too long for workers that live for %d s. A task can resume only at the start of"
                + " %s, and decoding this one takes %d s or more. %s, or divide it into smaller"
                + " files.")
            .formatted(
                range.file().key(),
                Math.round((double) lifetime().toMillis() / 1000),
                start,
                Math.ceilDiv(needed.toMillis(), 1000),
                remedy));
  }

  /** Returns an error that names the line at an offset. */
  public BadInputException error(long offset, String problem) {
    return new BadInputException(place(offset) + ": " + problem);
  }

  /** Names the line at an offset. */
  public String place(long offset) {
    long line = lineAt(offset);
    return range.file().name() + (line == 0 ? " byte " + offset : " line " + line);
  }

  /** Returns the line of an index in a window that keeps count, or zero as {@link #lineAt} does. */
  long lineOf(TextWindow window, int index) {
    if (knownOffset != window.origin()) {
      knownOffset = window.origin();
      knownLine = lineAt(knownOffset);
    }
    return knownLine == 0 ? 0 : knownLine + window.linesBefore(index);
  }

  /** Returns the line of a window's position, or zero if that would take more reading. */
  long knownLine(TextWindow window) {
    return countsLines && knownOffset == window.origin() ? lineOf(window, window.position()) : 0;
  }

  /** Learns the line of a window's position from what an earlier attempt saved. */
  void noteLine(TextWindow window, long line) {
    if (line > 0) {
      knownOffset = window.origin();
      knownLine = line - window.linesBefore(window.position());
    }
  }

  /** Reads the file again up to an offset, and returns its line, or zero if that takes too long. */
  private long lineAt(long offset) {
    Duration share = lifetime().dividedBy(LINE_COUNTS_IN_A_LIFE);
    long deadline =
        System.nanoTime() + Collections.min(List.of(share, LINE_COUNTING_LIMIT)).toNanos();
    try (TextWindow window = open(Mark.START, readEnd(offset), true)) {
      // One byte always stays unread, since a carriage return can't be judged without the next.
      while (window.offsetOf(window.limit()) <= offset && !window.ended()) {
        if (window.limit() > 0 && System.nanoTime() - deadline > 0) {
          return 0;
        }
        window.moveTo(Math.max(0, window.limit() - 1));
        window.fill();
      }
      return 1 + window.linesBefore((int) Math.min(window.limit(), offset - window.offsetOf(0)));
    } catch (IOException | UncheckedIOException | BadInputException | JobCodeException e) {
      // What is being reported matters more than its line.
      return 0;
    }
  }
}
