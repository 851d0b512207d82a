package dev.mayfly.simulation.job;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.Slice;
import dev.mayfly.protocol.Hashes;
import java.util.zip.CRC32C;

/** References to bytes, with the checksums that readers verify. */
public final class Blobs {
  private Blobs() {}

  public static ObjectRef object(String key, ByteString bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.toByteArray());
    return ObjectRef.newBuilder()
        .setKey(key)
        .setSize(bytes.size())
        .setCrc32C((int) checksum.getValue())
        .build();
  }

  public static Blob stored(String name, ByteString bytes) {
    return Blob.newBuilder()
        .setStored(
            Slice.newBuilder()
                .setName(name)
                .setLength(bytes.size())
                .setCrc32C(object(name, bytes).getCrc32C())
                .setSha256(ByteString.copyFrom(Hashes.sha256().digest(bytes.toByteArray()))))
        .build();
  }
}
