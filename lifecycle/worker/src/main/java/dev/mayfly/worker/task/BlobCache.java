package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Slice;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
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

  /** Returns a stored blob, which it reads and keeps if need be. */
  byte[] load(Blob blob, Reads reads) throws IOException {
    byte[] cached = get(blob.getStored());
    if (cached != null) {
      return cached;
    }
    try (InputStream in = reads.open(blob)) {
      byte[] bytes = new byte[Math.toIntExact(blob.getStored().getLength())];
      new DataInputStream(in).readFully(bytes);
      put(blob.getStored(), bytes);
      return bytes;
    }
  }

  private synchronized void put(Slice slice, byte[] bytes) {
    if (bytes.length <= capacity && blobs.putIfAbsent(identity(slice), bytes) == null) {
      size += bytes.length;
      while (size > capacity || blobs.size() > MOST_BLOBS) {
        size -= blobs.pollFirstEntry().getValue().length;
      }
    }
  }
}
