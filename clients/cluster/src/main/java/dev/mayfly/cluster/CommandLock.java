package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;

/** A file that one command at a time has locked, and that holds that command's pid. */
record CommandLock(FileChannel file) implements Closeable {
  /** Longer than any start takes to succeed or fail. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  private static final String PID = "%19d";

  /** Waits for its turn to change {@code what}, but not behind a command that is suspended. */
  static CommandLock take(Path path, String what) throws IOException {
    CommandLock lock = new CommandLock(FileChannel.open(path, CREATE, READ, WRITE));
    try {
      if (!Waits.until(LONGEST_WAIT, () -> lock.tryTake(what))) {
        throw new IOException("another command is still starting or stopping " + what);
      }
      return lock;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private boolean tryTake(String what) throws IOException {
    try {
      if (file.tryLock() != null) {
        sign();
        return true;
      }
    } catch (OverlappingFileLockException heldByAnotherThread) {
      return false;
    }
    ByteBuffer bytes = ByteBuffer.allocate(PID.formatted(0).length());
    file.read(bytes, 0);
    String holder = US_ASCII.decode(bytes.flip()).toString().strip();
    if (holder.matches("[0-9]{1,18}") && ProcessIdentity.isSuspended(Long.parseLong(holder))) {
      throw new IOException(
          "process %s was suspended while it started or stopped %s; resume or kill it first"
              .formatted(holder, what));
    }
    return false;
  }

  private void sign() {
    try {
      file.write(US_ASCII.encode(PID.formatted(ProcessHandle.current().pid())), 0);
    } catch (IOException fullDisk) {
      // A cluster must still stop. Other commands then wait for this one, suspended or not.
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
