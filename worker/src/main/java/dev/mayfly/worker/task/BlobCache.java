package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Verified blobs by their SHA-256, dropping the least recently used. Thread-safe. */
final class BlobCache {
  private static final int MOST_BLOBS = 16;

  private final SequencedMap<ByteString, byte[]> blobs = new LinkedHashMap<>(32, 0.75f, true);
  private final long capacity;
  private long size;

  BlobCache(long capacity) {
    this.capacity = capacity;
  }

  synchronized byte @Nullable [] get(ByteString sha256) {
    return blobs.get(sha256);
  }

  synchronized void put(ByteString sha256, byte[] bytes) {
    if (bytes.length <= capacity && blobs.putIfAbsent(sha256, bytes) == null) {
      size += bytes.length;
      while (size > capacity || blobs.size() > MOST_BLOBS) {
        size -= blobs.pollFirstEntry().getValue().length;
      }
    }
  }
}
