package dev.mayfly.client.bucket;

import dev.mayfly.client.Parallel;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Copying that an interrupt stops, which the JDK's files and sockets would not notice. */
public final class Transfers {
  private static final int BUFFER_BYTES = 64 << 10;

  private Transfers() {}

  /** Returns the number of bytes. */
  public static long copy(InputStream in, OutputStream out) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    long total = 0;
    for (int count; (count = in.read(buffer)) >= 0; total += count) {
      if (Thread.interrupted()) {
        throw Parallel.interrupted();
      }
      out.write(buffer, 0, count);
    }
    return total;
  }
}
