package dev.mayfly.chaos.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a history, a JSON line for each event. Thread-safe. */
public final class Recorder implements AutoCloseable {
  private final Writer file;
  private final Path path;
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private boolean closed;

  public Recorder(Path path, long seed) throws IOException {
    this.path = path;
    file = Files.newBufferedWriter(path);
    add(new Event.Began(History.FORMAT_VERSION, startMillis, seed));
  }

  /** The history's clock. */
  public long now() {
    return startMillis + (System.nanoTime() - startNanos) / 1_000_000;
  }

  /** From then until now. */
  public Event.Span since(long sent) {
    return new Event.Span(sent, now());
  }

  /** Appends an event. A request that outlives the history is left out. */
  public synchronized void add(Event event) {
    if (closed) {
      return;
    }
    try {
      file.write(History.JSON.writeValueAsString(event) + "\n");
      file.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("the history cannot be written: " + e.getMessage(), e);
    }
  }

  /** What has been recorded until now. */
  public synchronized History soFar() throws IOException {
    return History.read(path);
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    file.close();
  }
}
