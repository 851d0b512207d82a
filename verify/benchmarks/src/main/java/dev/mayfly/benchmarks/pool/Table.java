package dev.mayfly.benchmarks.pool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Optional;
import java.util.stream.IntStream;

/** A folder of numbered files. What they are made from is prepared on first use. Thread-safe. */
public interface Table {
  /** The start of every table's folder name. */
  String PREFIX = "pool-";

  /** The size of the buffer that {@link #send} needs. */
  int SCRATCH_BYTES = 1 << 20;

  /** The table that a key, or the start of one, lies in. */
  static Optional<Table> at(String key) {
    String folder = key.substring(0, key.indexOf('/') + 1);
    return Dimension.at(folder)
        .or(() -> ClickFiles.at(folder))
        .or(() -> WideFiles.at(folder))
        .or(() -> Events.at(folder))
        .or(() -> DailyClicks.at(folder));
  }

  /** Its top-level folder, ending in a slash. */
  String folder();

  String extension();

  int files();

  long size(int file);

  /** Writes the bytes of a file from {@code from} up to {@code to}. */
  void send(int file, long from, long to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException;

  /** Keys are in the order of their numbers. */
  default String key(int file) {
    return folder() + Long.toString(10_000_000_000L + file).substring(1) + "." + extension();
  }

  default long bytes() {
    return IntStream.range(0, files()).mapToLong(this::size).sum();
  }

  /** Goes through the buffer, since a channel would first copy the whole range off the heap. */
  static void writeRange(
      byte[] file, long from, long to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    for (int at = (int) from; at < to; at += scratch.limit()) {
      int length = (int) Math.min(scratch.capacity(), to - at);
      writeFully(scratch.clear().put(file, at, length).flip(), out);
    }
  }

  static void writeFully(ByteBuffer bytes, WritableByteChannel out) throws IOException {
    while (bytes.hasRemaining()) {
      out.write(bytes);
    }
  }
}
