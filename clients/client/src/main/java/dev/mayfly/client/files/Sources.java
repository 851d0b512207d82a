package dev.mayfly.client.files;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The local files of one put. Storage may need any of them again, so a pipe is first copied to a
 * temporary file. Thread-safe.
 */
final class Sources implements Closeable {
  private final List<Path> copies = new CopyOnWriteArrayList<>();

  Replacement.Content contentOf(Path file) throws IOException {
    if (Files.isRegularFile(file)) {
      return Replacement.Content.of(file);
    }
    Path copy = Files.createTempFile("mayfly-put-", "");
    copies.add(copy);
    try (InputStream in = Files.newInputStream(file);
        OutputStream out = Files.newOutputStream(copy)) {
      var _ = Transfers.copy(in, out);
    }
    return Replacement.Content.of(copy);
  }

  @Override
  public void close() throws IOException {
    for (Path copy : copies) {
      Files.deleteIfExists(copy);
    }
  }
}
