package dev.mayfly.formats.parquet;

import java.util.ArrayList;
import java.util.List;

/** Passes the buffers of one file's columns on to those of the scan's next file. */
public final class PageBuffers {
  private final List<byte[]> spare = new ArrayList<>();

  /** Returns a buffer of at least this size, with any contents. */
  byte[] take(int size) {
    int best = -1;
    for (int index = 0; index < spare.size(); index++) {
      int length = spare.get(index).length;
      if (length >= size && (best < 0 || length < spare.get(best).length)) {
        best = index;
      }
    }
    if (best >= 0) {
      return spare.remove(best);
    }
    // The new one replaces one that is too small, so that there are never more than were in use.
    if (!spare.isEmpty()) {
      spare.removeFirst();
    }
    // The next page is often a little larger.
    return new byte[size + Math.min(size / 8, 1 << 20)];
  }

  void give(byte[] buffer) {
    if (buffer.length > 0) {
      spare.add(buffer);
    }
  }
}
