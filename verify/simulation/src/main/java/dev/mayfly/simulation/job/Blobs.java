package dev.mayfly.simulation.job;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Hashes;

/** References to bytes, with the checksums that readers verify. */
public final class Blobs {
  private Blobs() {}

  public static ObjectRef object(String key, ByteString bytes) {
    return ObjectRef.newBuilder()
        .setKey(key)
        .setSize(bytes.size())
        .setCrc32C((int) Hashes.crc32c(bytes.toByteArray()))
        .build();
  }

  public static Blob stored(String name, ByteString bytes) {
    return Blob.newBuilder().setStored(Hashes.sliceOf(bytes.toByteArray()).setName(name)).build();
  }
}
