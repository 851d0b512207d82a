package dev.mayfly.benchmarks.front;

import dev.mayfly.benchmarks.pool.Table;
import dev.mayfly.storage.http.Frames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/**
 * Sends one reply's data in {@link Frames}. They stand for S3's TLS, without which a client would
 * fetch each byte twice.
 */
final class FramingChannel implements WritableByteChannel {
  private final WritableByteChannel out;
  private final int frameBytes;
  private final ByteBuffer frame;
  private long unsent;

  FramingChannel(WritableByteChannel out, long dataBytes) {
    this.out = out;
    frameBytes = Frames.sizeFor(dataBytes);
    frame = ByteBuffer.allocate(frameBytes + Integer.BYTES);
    unsent = dataBytes;
  }

  @Override
  public int write(ByteBuffer bytes) throws IOException {
    int count = Math.min(bytes.remaining(), frameBytes - frame.position());
    frame.put(bytes.slice(bytes.position(), count));
    bytes.position(bytes.position() + count);
    unsent -= count;
    if (frame.position() == frameBytes || (unsent == 0 && count > 0)) {
      frame.putInt(Frames.checksum(frame.slice(0, frame.position())));
      Table.writeFully(frame.flip(), out);
      frame.clear();
    }
    return count;
  }

  @Override
  public boolean isOpen() {
    return out.isOpen();
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
