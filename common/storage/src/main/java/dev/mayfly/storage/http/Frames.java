package dev.mayfly.storage.http;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * An object's data as the bundled store sends it on request: in frames, each followed by its
 * CRC32C. That guards any range of any object on the way, as TLS would. An instance reads one
 * reply, on one thread.
 */
public final class Frames {
  /** On a GET it asks for frames. On a reply it says that they follow, and how much they hold. */
  public static final String HEADER = "x-mayfly-framed";

  /** On a reply of XML, which is not framed, it has the {@link #checksum} of the whole body. */
  public static final String BODY_CHECKSUM = "x-mayfly-body-crc32c";

  private static final int LARGEST = 64 << 10;

  /** So that a short reply which is cut off has still delivered something. */
  private static final int FEWEST = 8;

  private final Reply reply;

  /** While it is whole, its position is that of the next byte to deliver. */
  private final ByteBuffer frame;

  private final int frameBytes;

  private boolean whole;
  private long uncheckedBytes;

  public Frames(Reply reply, long dataBytes) throws IOException {
    frameBytes = sizeFor(dataBytes);
    if (reply.contentLength() != lengthOf(dataBytes, frameBytes)) {
      throw new IOException("the reply's length does not suit its frames");
    }
    this.reply = reply;
    uncheckedBytes = dataBytes;
    frame = ByteBuffer.allocate(nextLength());
  }

  /** The data of every frame but the last, in a reply that holds so much. */
  public static int sizeFor(long dataBytes) {
    return Math.clamp(dataBytes / FEWEST, 1, LARGEST);
  }

  /** The length of a body that holds so much data. */
  public static long lengthOf(long dataBytes, int frameBytes) {
    return dataBytes + Integer.BYTES * Math.ceilDiv(dataBytes, frameBytes);
  }

  /** Of the buffer's remaining bytes, which it consumes. */
  public static int checksum(ByteBuffer data) {
    CRC32C crc = new CRC32C();
    crc.update(data);
    return (int) crc.getValue();
  }

  /** Whether a read would not wait for the network. */
  public boolean hasData() {
    return whole;
  }

  /** Delivers only checked bytes. It reads the reply at most once, and so may deliver none. */
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (!whole && !receive()) {
      return 0;
    }
    int count = Math.min(length, frame.remaining());
    frame.get(bytes, offset, count);
    if (!frame.hasRemaining()) {
      whole = false;
      frame.clear().limit(nextLength());
    }
    return count;
  }

  private boolean receive() throws IOException {
    int count = reply.read(frame.array(), frame.position(), frame.remaining());
    if (count < 0) {
      throw new EOFException("the reply ended within a frame");
    }
    if (frame.position(frame.position() + count).hasRemaining()) {
      return false;
    }
    int data = frame.limit() - Integer.BYTES;
    if (checksum(frame.slice(0, data)) != frame.getInt(data)) {
      throw new IOException("the reply was damaged on the way");
    }
    frame.position(0).limit(data);
    uncheckedBytes -= data;
    whole = true;
    return true;
  }

  private int nextLength() {
    return (int) lengthOf(Math.min(uncheckedBytes, frameBytes), frameBytes);
  }
}
