package dev.mayfly.storage.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file that nobody sees until it is published. Closing discards what was not. One user at a time.
 */
public final class StagedFile implements Closeable {
  /** Smaller bodies wait in memory, so that network threads don't create files for them. */
  private static final int MAX_HELD_BYTES = 128 << 10;

  /** So each write under way can pass the disk's margin by about this much. */
  private static final int BYTES_BETWEEN_CHECKS = 512 << 10;

  /** Throws if the disk has no room for more. */
  interface Room {
    void require() throws IOException;
  }

  private final Room room;
  private final Path folder;
  private final Path target;
  private final Path temporary;
  private ByteBuffer held = ByteBuffer.allocate(0);
  private @Nullable FileChannel file;
  private long size;
  private long checkedAt;

  StagedFile(Path folder, String name, Room room) {
    this.room = room;
    this.folder = folder;
    this.target = folder.resolve(name);
    this.temporary = Folders.temporaryIn(folder);
  }

  public long size() {
    return size;
  }

  public void write(ByteBuffer bytes) throws IOException {
    grow(bytes.remaining());
    if (file != null || size > MAX_HELD_BYTES) {
      writeFully(open(), bytes);
      return;
    }
    if (bytes.remaining() > held.remaining()) {
      held = ByteBuffer.allocate((int) Math.max(size, 2L * held.capacity())).put(held.flip());
    }
    held.put(bytes);
  }

  /** Appends the start of another file, which the kernel copies by itself. */
  void append(FileChannel source, long length) throws IOException {
    for (long done = 0, count; done < length; done += count) {
      count = source.transferTo(done, Math.min(length - done, BYTES_BETWEEN_CHECKS), open());
      if (count == 0) {
        throw new EOFException("a part is shorter than its description says");
      }
      grow(count);
    }
  }

  private void grow(long bytes) throws IOException {
    size += bytes;
    if (size - checkedAt >= BYTES_BETWEEN_CHECKS) {
      checkedAt = size;
      room.require();
    }
  }

  /** Ends the file and makes its contents durable. */
  void seal(Description description) throws IOException {
    FileChannel channel = open();
    writeFully(channel, description.trailer(DiskChecksums.of(description, channel)));
    channel.force(false);
  }

  /** Durably gives the sealed file its name. */
  void publish() throws IOException {
    Files.move(temporary, target, ATOMIC_MOVE);
    open().close();
    file = null;
    Folders.sync(folder);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      Files.deleteIfExists(temporary);
      file.close();
    }
  }

  private FileChannel open() throws IOException {
    FileChannel channel = file;
    if (channel == null) {
      channel = FileChannel.open(temporary, CREATE_NEW, READ, WRITE);
      file = channel;
      writeFully(channel, held.flip());
    }
    return channel;
  }

  private static void writeFully(FileChannel channel, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
  }
}
