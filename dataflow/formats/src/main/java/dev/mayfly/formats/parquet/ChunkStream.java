package dev.mayfly.formats.parquet;

import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.RangeStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * The bytes of one column chunk after another, fetched in pieces. No connection stays open between
 * pieces, so a table may have more columns than a worker has sockets.
 */
final class ChunkStream extends InputStream {
  private final FileRange range;
  private final int pieceSize;
  private byte[] bytes = {};
  private int position;
  private int limit;
  private long unfetched;
  private long end;

  ChunkStream(FileRange range, int pieceSize) {
    this.range = range;
    this.pieceSize = pieceSize;
  }

  void start(long offset, long length) throws IOException {
    if (offset < 0 || length < 0 || length > range.file().size() - offset) {
      throw new IOException("a column chunk lies outside the file");
    }
    unfetched = offset;
    end = offset + length;
    position = 0;
    limit = 0;
  }

  /** Returns the next bytes as a view that lasts until the next call. */
  ByteBuffer take(int length) throws IOException {
    buffer(length);
    position += length;
    return ByteBuffer.wrap(bytes, position - length, length);
  }

  @Override
  public int read() throws IOException {
    buffer(1);
    return bytes[position++] & 0xff;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    buffer(length);
    System.arraycopy(bytes, position, into, at, length);
    position += length;
    return length;
  }

  private void buffer(int length) throws IOException {
    int held = limit - position;
    if (length <= held) {
      return;
    }
    if (length - held > end - unfetched) {
      throw new EOFException("a column chunk ends before its last value");
    }
    int count = (int) Math.min(end - unfetched, Math.max(pieceSize, length - held));
    byte[] target = held + count > bytes.length ? new byte[held + count] : bytes;
    System.arraycopy(bytes, position, target, 0, held);
    bytes = target;
    try (InputStream in =
        new RangeStream(range.source(), range.file(), unfetched, unfetched + count)) {
      limit = held + in.readNBytes(bytes, held, count);
    }
    position = 0;
    unfetched += count;
  }
}
