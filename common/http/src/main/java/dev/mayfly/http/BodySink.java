package dev.mayfly.http;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Takes a body as it arrives, on the network thread. It ends with one of finish and abort. */
public interface BodySink {
  /** Consumes the next bytes. The buffer is valid only during the call. */
  void write(ByteBuffer bytes) throws IOException;

  /** The whole body has arrived, and the exchange awaits its response. */
  void finish() throws IOException;

  /** The rest will never come: the client left or stalled, or the request was answered early. */
  void abort();
}
