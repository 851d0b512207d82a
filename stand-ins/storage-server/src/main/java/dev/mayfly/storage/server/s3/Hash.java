package dev.mayfly.storage.server.s3;

import dev.mayfly.storage.signing.SigV4;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** A running checksum of any kind that S3 clients send. Its result may be taken once. */
record Hash(Consumer<ByteBuffer> update, Supplier<byte[]> result) {
  private static final long NVME_POLYNOMIAL = 0x9A6C9329AC4BC9B5L;
  private static final long[] NVME_TABLE = nvmeTable();

  /** Starts the checksum that S3 calls {@code x-amz-checksum-NAME}. */
  static Hash named(String name) throws S3Error {
    return switch (name) {
      case "crc32" -> of(new CRC32());
      case "crc32c" -> of(new CRC32C());
      case "crc64nvme" -> crc64();
      case "md5" -> of(SigV4.digest("MD5"));
      case "sha1" -> of(SigV4.digest("SHA-1"));
      case "sha256" -> of(SigV4.digest("SHA-256"));
      default -> throw S3Error.unsupported("the checksum " + name);
    };
  }

  private static Hash of(MessageDigest digest) {
    return new Hash(digest::update, digest::digest);
  }

  private static Hash of(Checksum crc) {
    return new Hash(crc::update, () -> ByteBuffer.allocate(4).putInt((int) crc.getValue()).array());
  }

  private static Hash crc64() {
    long[] state = {-1};
    return new Hash(
        bytes -> {
          long crc = state[0];
          while (bytes.hasRemaining()) {
            crc = NVME_TABLE[(int) (crc ^ bytes.get()) & 0xFF] ^ (crc >>> 8);
          }
          state[0] = crc;
        },
        () -> ByteBuffer.allocate(8).putLong(~state[0]).array());
  }

  private static long[] nvmeTable() {
    long[] table = new long[256];
    for (int i = 0; i < table.length; i++) {
      long crc = i;
      for (int bit = 0; bit < 8; bit++) {
        crc = (crc >>> 1) ^ (NVME_POLYNOMIAL & -(crc & 1));
      }
      table[i] = crc;
    }
    return table;
  }
}
