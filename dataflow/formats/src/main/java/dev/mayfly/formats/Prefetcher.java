package dev.mayfly.formats;

import dev.mayfly.api.task.InputFile;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Fetches the next few small files while one is read, so that a task of many pays for one round
 * trip in sixteen. It holds at most 4 MiB. Only the scan's thread calls it.
 */
final class Prefetcher implements AutoCloseable {
  private static final int FILES_AHEAD = 16;
  private static final long SMALL = 256 << 10;

  private final FileSource source;
  private final List<InputFile> files;
  private final Map<Integer, FutureTask<byte[]>> fetches = new HashMap<>();
  private int started;

  Prefetcher(FileSource source, List<InputFile> files) {
    this.source = source;
    this.files = files;
  }

  /** Returns the source of one file. Indexes must ascend. */
  FileSource sourceOf(int index) throws IOException {
    started = Math.max(started, index + 1);
    for (; started < Math.min(files.size(), index + 1 + FILES_AHEAD); started++) {
      InputFile file = files.get(started);
      if (file.size() <= SMALL) {
        FutureTask<byte[]> fetch = new FutureTask<>(() -> fetch(file));
        fetches.put(started, fetch);
        Thread.ofVirtual().name("prefetch").start(fetch);
      }
    }
    FutureTask<byte[]> fetch = fetches.remove(index);
    if (fetch == null) {
      return source;
    }
    byte[] bytes = await(fetch);
    return (_, offset, length) -> new ByteArrayInputStream(bytes, (int) offset, (int) length);
  }

  private byte[] fetch(InputFile file) throws IOException {
    try (InputStream in = source.read(file, 0, file.size())) {
      byte[] bytes = new byte[(int) file.size()];
      if (in.readNBytes(bytes, 0, bytes.length) < bytes.length) {
        throw new EOFException("Storage ended " + file.key() + " early");
      }
      return bytes;
    }
  }

  private static byte[] await(FutureTask<byte[]> fetch) throws IOException {
    try {
      return fetch.get();
    } catch (InterruptedException e) {
      fetch.cancel(true);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IOException(e);
      }
    }
  }

  @Override
  public void close() {
    for (FutureTask<byte[]> fetch : fetches.values()) {
      fetch.cancel(true);
    }
  }
}
