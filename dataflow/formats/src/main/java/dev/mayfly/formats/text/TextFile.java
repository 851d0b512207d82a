package dev.mayfly.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.Decompression;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Compression;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.RangeStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.time.Duration;
import org.apache.commons.io.input.ReaderInputStream;

/** A text file as UTF-8. Offsets count those bytes, after any decompression and transcoding. */
public final class TextFile {
  private static final Duration LINE_COUNTING_LIMIT = Duration.ofSeconds(20);

  /** Asked for beyond a range's end, so that its last record seldom needs another request. */
  private static final int OVERLAP = 1024;

  private static final int WINDOW_SIZE = 256 << 10;

  private final FileRange range;
  private final Compression compression;
  private final Charset charset;

  TextFile(FileRange range, TableOptions options) {
    this.range = range;
    this.compression = FileKind.of(range.file().key()).compression();
    this.charset = Charset.forName(options.encoding());
  }

  /** Whether offsets are those of the stored file, so that reading can start at any of them. */
  boolean seekable() {
    return compression == Compression.NONE && charset.equals(UTF_8);
  }

  /** Opens a window at an offset, which must be zero unless the file is {@link #seekable}. */
  public TextWindow open(long offset, long expectedEnd) {
    long size = range.file().size();
    long end = seekable() ? Math.min(size, Math.max(offset, expectedEnd) + OVERLAP) : size;
    RangeStream stored = new RangeStream(range.source(), range.file(), offset, end);
    int capacity = Math.clamp((end - offset) * (seekable() ? 1 : 8) + 1, OVERLAP, WINDOW_SIZE);
    return new TextWindow(this, stored, offset, seekable() ? end : Long.MAX_VALUE, capacity);
  }

  InputStream decode(InputStream stored) throws IOException {
    InputStream bytes = Decompression.open(compression, stored);
    return charset.equals(UTF_8) ? bytes : Transcoder.open(bytes, charset);
  }

  private static final class Transcoder {
    static InputStream open(InputStream bytes, Charset charset) throws IOException {
      return ReaderInputStream.builder()
          .setReader(new InputStreamReader(bytes, charset.newDecoder()))
          .setCharset(UTF_8)
          .get();
    }
  }

  /** Explains a failure of the stream from {@link #decode}. */
  BadInputException undecodable(IOException cause, long storedOffset) {
    String problem =
        cause instanceof CharacterCodingException
            ? "is not " + charset + " text. Set the table option encoding"
            : "is cut off, damaged or not compressed as its name says (" + cause + ")";
    return new BadInputException(
        "%s, within its first %d bytes, %s.".formatted(range.file().key(), storedOffset, problem),
        cause);
  }

  /** Returns an error that names the line at an offset. */
  public BadInputException error(long offset, String problem) {
    return new BadInputException(place(offset) + ": " + problem);
  }

  /** Names the line at an offset. Scans count no lines, so this reads the file again up to it. */
  public String place(long offset) {
    String key = range.file().key();
    long deadline = System.nanoTime() + LINE_COUNTING_LIMIT.toNanos();
    try (TextWindow window = open(0, offset)) {
      long line = 1;
      byte previous = 0;
      while (window.offset() < offset) {
        if (!window.fill() || System.nanoTime() - deadline > 0) {
          return key + " byte " + offset;
        }
        int count = (int) Math.min(window.limit() - window.position(), offset - window.offset());
        byte[] bytes = window.bytes();
        int end = window.position() + count;
        for (int i = window.position(); i < end; i++) {
          line += bytes[i] == '\r' || (bytes[i] == '\n' && previous != '\r') ? 1 : 0;
          previous = bytes[i];
        }
        window.moveTo(end);
      }
      return key + " line " + line;
    } catch (IOException | UncheckedIOException | BadInputException e) {
      // The error being reported matters more than its line.
      return key + " byte " + offset;
    }
  }
}
