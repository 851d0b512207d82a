package dev.mayfly.formats.parquet;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** The bytes of one column chunk after another. Storage faults leave it unchecked. */
final class ChunkStream extends InputStream {
  private static final int LEAST_READ = 16 << 10;

  private final PageBuffers buffers;
  private InputStream stored = InputStream.nullInputStream();
  private byte[] bytes = {};
  private int position;
  private int limit;
  private long unread;

  ChunkStream(PageBuffers buffers) {
    this.buffers = buffers;
  }

  void start(InputStream chunk, long length) throws IOException {
    stored.close();
    stored = chunk;
    unread = length;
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
    if (length - held > unread) {
      throw new EOFException("a column chunk ends before its last value");
    }
    int count = (int) Math.min(unread, Math.max(LEAST_READ, length - held));
    byte[] target = held + count > bytes.length ? buffers.take(held + count) : bytes;
    System.arraycopy(bytes, position, target, 0, held);
    if (target.length > bytes.length) {
      buffers.give(bytes);
      bytes = target;
    }
    try {
      limit = held + stored.readNBytes(bytes, held, count);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    position = 0;
    unread -= count;
  }

  @Override
  public void close() throws IOException {
    buffers.give(bytes);
    bytes = new byte[0];
    stored.close();
  }
}
