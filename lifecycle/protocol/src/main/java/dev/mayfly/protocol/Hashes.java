package dev.mayfly.protocol;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Slice;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** The two checksums of stored bytes. */
public final class Hashes {
  private Hashes() {}

  /** Returns the unsigned CRC-32C of the bytes. */
  public static long crc32c(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }

  /** Describes bytes that are to be stored. The caller adds where they lie. */
  public static Slice.Builder sliceOf(byte[] bytes) {
    return Slice.newBuilder()
        .setLength(bytes.length)
        .setCrc32C((int) crc32c(bytes))
        .setSha256(ByteString.copyFrom(sha256().digest(bytes)));
  }

  /** Returns a fresh digest. */
  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
