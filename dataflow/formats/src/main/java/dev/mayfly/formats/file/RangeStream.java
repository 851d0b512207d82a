package dev.mayfly.formats.file;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * A file from an offset to its end. It asks storage only for what the caller expects to need, and
 * then for growing pieces, so that finishing a last record moves few extra bytes.
 *
 * <p>Storage faults leave as {@link UncheckedIOException}. A checked exception from a decoder above
 * this stream therefore means bad data, and a passing fault is never blamed on the file.
 */
public final class RangeStream extends InputStream {
  private static final long FIRST_EXTRA = 16 << 10;
  private static final long LARGEST_EXTRA = 1 << 30;

  private final FileSource source;
  private final InputFile file;
  private final long expectedEnd;
  private InputStream piece = InputStream.nullInputStream();
  private long offset;
  private long pieceEnd;
  private long extra = FIRST_EXTRA;

  public RangeStream(FileSource source, InputFile file, long offset, long expectedEnd) {
    this.source = source;
    this.file = file;
    this.offset = offset;
    this.pieceEnd = offset;
    this.expectedEnd = expectedEnd;
  }

  /** The offset in the file of the next byte. */
  public long offset() {
    return offset;
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int at, int length) {
    if (length == 0) {
      return 0;
    }
    if (offset >= file.size()) {
      return -1;
    }
    try {
      if (offset == pieceEnd) {
        openPiece();
      }
      int count = piece.read(into, at, (int) Math.min(length, pieceEnd - offset));
      if (count < 0) {
        throw new IOException("Storage ended " + file.key() + " early, at byte " + offset);
      }
      offset += count;
      return count;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void openPiece() throws IOException {
    piece.close();
    long end = expectedEnd;
    if (offset >= expectedEnd) {
      end = offset + extra;
      extra = Math.min(LARGEST_EXTRA, extra * 3);
    }
    pieceEnd = Math.min(end, file.size());
    piece = source.read(file, offset, pieceEnd - offset);
  }

  @Override
  public void close() throws IOException {
    piece.close();
  }
}
