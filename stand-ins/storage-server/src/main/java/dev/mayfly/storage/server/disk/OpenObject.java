package dev.mayfly.storage.server.disk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One version of an object, which stays readable whatever then happens to its key. */
public record OpenObject(Description description, FileChannel file, DiskChecksums checksums)
    implements Closeable {
  private static final int READ_BYTES = 128 << 10;

  static @Nullable OpenObject at(Path path) throws IOException {
    FileChannel file;
    try {
      file = FileChannel.open(path);
    } catch (NoSuchFileException gone) {
      return null;
    }
    try {
      return Description.open(file, path);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Reads all the data, and returns its unsigned CRC32C. */
  public long crc32c() throws IOException {
    CRC32C crc = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    for (long at = 0; at < description.size(); at += buffer.limit()) {
      buffer.clear().limit((int) Math.min(READ_BYTES, description.size() - at));
      if (file.read(buffer, at) < 0) {
        throw new EOFException(description.key() + " is shorter than its description says");
      }
      crc.update(buffer.flip());
    }
    return crc.getValue();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
