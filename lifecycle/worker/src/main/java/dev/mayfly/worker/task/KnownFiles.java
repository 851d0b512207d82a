package dev.mayfly.worker.task;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The metadata that this process has lately read or written for commit stages. A key is only ever
 * written with one byte string, so none goes stale, but storage may have lost it. Thread-safe.
 */
final class KnownFiles {
  /** Of one file. */
  static final int MOST_BYTES = 4 << 20;

  private final LinkedHashMap<String, byte[]> files = new LinkedHashMap<>(16, 0.75f, true);
  private final long capacity;
  private long held;

  KnownFiles(long capacity) {
    this.capacity = capacity;
  }

  synchronized byte @Nullable [] get(String key) {
    return files.get(key);
  }

  synchronized void put(String key, byte[] bytes) {
    remove(key);
    if (bytes.length <= MOST_BYTES) {
      files.put(key, bytes);
      held += weight(key, bytes);
    }
    while (held > capacity) {
      remove(files.firstEntry().getKey());
    }
  }

  synchronized void remove(String key) {
    byte[] bytes = files.remove(key);
    held -= bytes == null ? 0 : weight(key, bytes);
  }

  private static long weight(String key, byte[] bytes) {
    return 128L + key.length() + bytes.length;
  }
}
