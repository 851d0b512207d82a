package dev.mayfly.client.files;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.Threads;
import dev.mayfly.client.bucket.Transfers;
import dev.mayfly.client.put.UnseenUploads;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * The local files of one put. Storage may need any of them again, so a pipe is first copied to a
 * temporary file. Thread-safe.
 */
final class LocalFiles implements Closeable {
  private final List<Path> copies = new CopyOnWriteArrayList<>();

  UnseenUploads.Content contentOf(Path file) throws IOException {
    if (Files.isRegularFile(file)) {
      return UnseenUploads.Content.of(file);
    }
    Path copy = Files.createTempFile("mayfly-put-", "");
    copies.add(copy);
    try (OutputStream out = Files.newOutputStream(copy)) {
      drain(file, out);
    }
    return UnseenUploads.Content.of(copy);
  }

  /** No interrupt ends a wait for a pipe's writer, so that is left to a thread of its own. */
  private static void drain(Path pipe, OutputStream out) throws IOException {
    FutureTask<Long> reading =
        new FutureTask<>(
            () -> {
              try (InputStream in = Files.newInputStream(pipe)) {
                return Transfers.copy(in, out);
              }
            });
    Threads.start(reading);
    try {
      var _ = reading.get();
    } catch (ExecutionException e) {
      throw Parallel.rethrown(e);
    } catch (InterruptedException e) {
      reading.cancel(true);
      throw Parallel.interrupted();
    }
  }

  @Override
  public void close() throws IOException {
    for (Path copy : copies) {
      Files.deleteIfExists(copy);
    }
  }
}
