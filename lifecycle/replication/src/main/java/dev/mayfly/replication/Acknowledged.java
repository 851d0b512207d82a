package dev.mayfly.replication;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The index of an entry that is known to be synced and committed. By it a lone member tells damage
 * from a torn write, and one of three tells its history from a tail that Raft may overwrite. Only a
 * lone member, whose entries nobody else has, syncs the file. Otherwise it may be behind after a
 * power cut, but never ahead.
 */
final class Acknowledged implements AutoCloseable {
  private static final int BYTES = 2 * Long.BYTES;

  private final RandomAccessFile file;
  private volatile long highest;
  private boolean closed;

  /**
   * @param last the log's last entry, which is lower if its end has been cut off
   */
  Acknowledged(LogSettings settings, long last) throws IOException {
    long noted = read(settings);
    file =
        new RandomAccessFile(
            file(settings).toFile(), settings.members().size() == 1 ? "rwd" : "rw");
    write(Math.min(noted, last));
    if (noted > last) {
      file.getFD().sync();
    }
  }

  long highest() {
    return highest;
  }

  static Path file(LogSettings settings) {
    return LogFolder.ratisDir(settings).resolve("acknowledged");
  }

  /** Returns -1 if the file is missing or damaged. */
  static long read(LogSettings settings) throws IOException {
    if (!Files.exists(file(settings))) {
      return -1;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file(settings)));
    return bytes.remaining() == BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES)
        ? bytes.getLong(0)
        : -1;
  }

  synchronized void raiseTo(long index) throws IOException {
    if (index > highest && !closed) {
      write(index);
    }
  }

  private void write(long index) throws IOException {
    highest = index;
    file.seek(0);
    file.write(ByteBuffer.allocate(BYTES).putLong(index).putLong(~index).array());
  }

  @Override
  public synchronized void close() {
    closed = true;
    Wire.close(file);
  }
}
