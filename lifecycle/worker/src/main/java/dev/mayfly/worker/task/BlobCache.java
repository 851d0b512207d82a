package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Slice;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Verified blobs by their content, dropping the least recently used. Thread-safe. */
final class BlobCache {
  private static final int MOST_BLOBS = 16;

  private final SequencedMap<ByteString, byte[]> blobs = new LinkedHashMap<>(32, 0.75f, true);
  private final long capacity;
  private long size;

  BlobCache(long capacity) {
    this.capacity = capacity;
  }

  /**
   * What a slice holds, wherever it is. The hash alone will not do: it is only a client's claim
   * when the CRC is checked instead, and a wrong one would give one job another's bytes.
   */
  static ByteString identity(Slice slice) {
    return slice.toBuilder().clearName().clearOffset().build().toByteString();
  }

  synchronized byte @Nullable [] get(Slice slice) {
    return blobs.get(identity(slice));
  }

  synchronized void put(Slice slice, byte[] bytes) {
    if (bytes.length <= capacity && blobs.putIfAbsent(identity(slice), bytes) == null) {
      size += bytes.length;
      while (size > capacity || blobs.size() > MOST_BLOBS) {
        size -= blobs.pollFirstEntry().getValue().length;
      }
    }
  }
}
