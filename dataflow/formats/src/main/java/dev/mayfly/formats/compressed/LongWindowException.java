package dev.mayfly.formats.compressed;

import java.io.IOException;

/** A sound zstd frame needs more of its earlier text than a worker can keep. */
public final class LongWindowException extends IOException {
  private static final long serialVersionUID = 1;

  LongWindowException(long window) {
    super(
        "was compressed to look back %d MiB, which is more than a worker can keep. Compress it again with zstd --long=27 or less"
            .formatted(window >> 20));
  }
}
