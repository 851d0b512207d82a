package dev.mayfly.http;

import dev.mayfly.storage.http.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.stream.ChunkedInput;
import java.io.EOFException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads a file's range for sending, in frames if it has those. Runs on the network thread. */
final class FileChunks implements ChunkedInput<ByteBuf> {
  private static final int CHUNK_BYTES = 64 << 10;

  private final Response.FileRange range;
  private long read;

  FileChunks(Response.FileRange range) {
    this.range = range;
  }

  /** About so many of the next bytes to send, of which there must be some. */
  ByteBuf next(ByteBufAllocator allocator, int wanted) throws IOException {
    long end = Math.min(range.size(), read + wanted);
    int frameBytes = range.framed() ? range.frameBytes() : wanted;
    ByteBuf chunk = allocator.ioBuffer((int) Frames.lengthOf(end - read, frameBytes));
    try {
      while (read < end) {
        appendFrame(chunk, (int) Math.min(frameBytes, range.size() - read));
      }
      return chunk;
    } catch (IOException e) {
      chunk.release();
      throw e;
    }
  }

  private void appendFrame(ByteBuf chunk, int length) throws IOException {
    range.check().require(range.offset() + read, range.offset() + read + length);
    int start = chunk.writerIndex();
    for (int done = 0, count; done < length; done += count) {
      count = chunk.writeBytes(range.file(), range.offset() + read + done, length - done);
      if (count < 0) {
        throw new EOFException("the file ends before its range does");
      }
    }
    read += length;
    if (range.framed()) {
      chunk.writeInt(Frames.checksum(chunk.nioBuffer(start, length)));
    }
  }

  @Override
  public @Nullable ByteBuf readChunk(ByteBufAllocator allocator) throws IOException {
    return isEndOfInput() ? null : next(allocator, CHUNK_BYTES);
  }

  @Override
  @SuppressWarnings({"deprecation", "InlineMeSuggester"}) // The interface still requires it.
  public @Nullable ByteBuf readChunk(ChannelHandlerContext context) throws IOException {
    return readChunk(context.alloc());
  }

  @Override
  public boolean isEndOfInput() {
    return read == range.size();
  }

  @Override
  public long length() {
    return range.size();
  }

  @Override
  public long progress() {
    return read;
  }

  @Override
  public void close() throws IOException {
    range.file().close();
  }
}
