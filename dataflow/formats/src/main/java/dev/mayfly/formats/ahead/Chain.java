package dev.mayfly.formats.ahead;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The parts of one long range, as its reader sees them. */
final class Chain extends InputStream {
  private final Deque<Part> parts;

  Chain(List<Part> parts) {
    this.parts = new ArrayDeque<>(parts);
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    for (; !parts.isEmpty(); parts.removeFirst()) {
      int count = parts.getFirst().read(into, at, length);
      if (count >= 0) {
        return count;
      }
    }
    return -1;
  }

  /** From the back, since giving up one part would start the request of the next. */
  @Override
  public void close() {
    while (!parts.isEmpty()) {
      parts.removeLast().close();
    }
  }
}
