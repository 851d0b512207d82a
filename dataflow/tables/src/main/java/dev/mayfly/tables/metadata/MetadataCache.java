package dev.mayfly.tables.metadata;

import java.util.LinkedHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The metadata files that this process has lately read and checked. A key is only ever written with
 * one byte string, so none goes stale. Thread-safe.
 *
 * <p>It saves three reads in turn for each table of a plan. It is off unless a process turns it on,
 * as a gateway's planners do, because a commit must notice that a file which it builds on is lost.
 * See journal/the-gateways-figures.md.
 */
public final class MetadataCache {
  private record Name(String key, long size, int checksum) {}

  private static final LinkedHashMap<Name, byte[]> FILES = new LinkedHashMap<>(16, 0.75f, true);
  private static long capacity;
  private static long held;

  private MetadataCache() {}

  /** From now on, keeps up to this many bytes. */
  public static synchronized void keep(long bytes) {
    capacity = bytes;
    evict();
  }

  static byte[] get(String key, long size, int checksum, Supplier<byte[]> read) {
    var name = new Name(key, size, checksum);
    byte[] bytes = find(name);
    if (bytes == null) {
      bytes = read.get();
      add(name, bytes);
    }
    return bytes;
  }

  private static synchronized byte @Nullable [] find(Name name) {
    return FILES.get(name);
  }

  private static synchronized void add(Name name, byte[] bytes) {
    if (bytes.length <= capacity && FILES.put(name, bytes) == null) {
      held += bytes.length;
      evict();
    }
  }

  private static void evict() {
    while (held > capacity) {
      held -= FILES.pollFirstEntry().getValue().length;
    }
  }
}
