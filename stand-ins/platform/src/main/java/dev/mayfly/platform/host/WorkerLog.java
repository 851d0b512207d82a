package dev.mayfly.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all of a host's workers print, in one file and its predecessor. Any thread may write. */
final class WorkerLog {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerLog.class);

  private final Path file;
  private final long maxFileBytes;
  private OutputStream out;
  private long size;
  private boolean failing;

  WorkerLog(Path file, long maxFileBytes) throws IOException {
    this.file = file;
    this.maxFileBytes = maxFileBytes;
    out = new FileOutputStream(file.toFile(), true);
    size = Files.size(file);
  }

  /** Loses the line if the disk fails, since a worker must not wait for its log. */
  void write(String sandbox, String line) {
    append((Instant.now() + " " + sandbox + " " + line + "\n").getBytes(UTF_8));
  }

  private synchronized void append(byte[] entry) {
    try {
      if (size + entry.length > maxFileBytes) {
        rotate();
      }
      out.write(entry);
      size += entry.length;
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Losing workers' output: can't write {}: {}", file, e.toString());
      }
      failing = true;
    }
  }

  private void rotate() throws IOException {
    out.close();
    if (Files.exists(file)) {
      Path older = file.resolveSibling(file.getFileName() + ".1");
      Files.move(file, older, StandardCopyOption.REPLACE_EXISTING);
    }
    out = new FileOutputStream(file.toFile());
    size = 0;
  }
}
