package dev.mayfly.api.task;

import java.io.Serializable;
import java.util.List;

/**
 * A file, pinned when the job was planned. Reading it fails the job if it has changed.
 *
 * @param checksums for a file that an earlier job published, the CRC-32C of each {@link
 *     #BLOCK_BYTES} of it, and of what is left. Empty for a user's own file.
 */
public record InputFile(String key, long size, String etag, List<Integer> checksums)
    implements Serializable {
  /** Fixed by the manifest's format. */
  public static final int BLOCK_BYTES = 1 << 20;

  public InputFile {
    checksums = List.copyOf(checksums);
  }

  /** A user's own file. */
  public InputFile(String key, long size, String etag) {
    this(key, size, etag, List.of());
  }
}
