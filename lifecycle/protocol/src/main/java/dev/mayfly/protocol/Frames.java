package dev.mayfly.protocol;

import com.google.protobuf.MessageLite;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;

/** A frame is a four-byte big-endian length, then that many bytes of one message. */
public final class Frames {
  /** Sent in {@code Hello}, where every release looks for it. */
  public static final int PROTOCOL_VERSION = Release.CURRENT.level();

  private Frames() {}

  /** Writes one frame, without flushing. */
  public static void write(DataOutputStream out, MessageLite message) throws IOException {
    out.writeInt(message.getSerializedSize());
    message.writeTo(out);
  }

  /** Reads the body of one frame. */
  public static byte[] read(DataInputStream in) throws IOException {
    return read(in, () -> {});
  }

  /** The same, and calls {@code arriving} whenever a part has come and more is due. */
  public static byte[] read(DataInputStream in, Runnable arriving) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > Limits.FRAME_BYTES) {
      throw new IOException("a frame of " + length + " bytes is over " + Limits.FRAME_BYTES);
    }
    byte[] body = new byte[length];
    for (int at = 0; at < length; ) {
      int count = in.read(body, at, length - at);
      if (count < 0) {
        throw new EOFException();
      }
      at += count;
      if (at < length) {
        arriving.run();
      }
    }
    return body;
  }
}
