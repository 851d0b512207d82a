package dev.mayfly.manifest;

import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Reads stored files only to find out whether they still have the bytes that were written. */
public final class Checksums {
  private static final int PARALLEL_READS = 8;

  private Checksums() {}

  /**
   * Whether an object is there, and has this checksum in its first {@code size} bytes. It throws if
   * storage cannot say.
   *
   * @param crc32c unsigned
   */
  public static boolean match(ObjectStore store, String key, long size, long crc32c)
      throws IOException {
    try {
      return of(store.read(key, 0, size, null)) == crc32c;
    } catch (NoSuchObjectException | ObjectChangedException e) {
      return false;
    }
  }

  /** The CRC32C of all that a stream gives. It closes the stream. */
  public static long of(InputStream bytes) throws IOException {
    CRC32C checksum = new CRC32C();
    try (InputStream in = new CheckedInputStream(bytes, checksum)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return checksum.getValue();
  }

  /** The key of a file of this version that is missing or damaged, if any is. */
  static Optional<String> firstDamaged(ObjectStore store, Manifest manifest) throws IOException {
    try {
      return manifest.files().stream()
          .gather(Gatherers.mapConcurrent(PARALLEL_READS, file -> keyIfDamaged(store, file)))
          .flatMap(Optional::stream)
          .findFirst();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static Optional<String> keyIfDamaged(ObjectStore store, Manifest.DataFile file) {
    try {
      return match(store, file.key(), file.size(), file.crc32c())
          ? Optional.empty()
          : Optional.of(file.key());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
