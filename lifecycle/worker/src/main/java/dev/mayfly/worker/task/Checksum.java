package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.Hashes;
import java.security.MessageDigest;
import java.util.zip.CRC32C;

/** What a stream's bytes must add up to. */
@FunctionalInterface
interface Checksum {
  /** Accepts any bytes. */
  Checksum NONE =
      () ->
          new Check() {
            @Override
            public void update(byte[] bytes, int offset, int length) {}

            @Override
            public boolean passes() {
              return true;
            }
          };

  /** One pass over the bytes. */
  interface Check {
    void update(byte[] bytes, int offset, int length);

    boolean passes();
  }

  Check start();

  static Checksum crc32c(int expected) {
    return () ->
        new Check() {
          private final CRC32C crc = new CRC32C();

          @Override
          public void update(byte[] bytes, int offset, int length) {
            crc.update(bytes, offset, length);
          }

          @Override
          public boolean passes() {
            return (int) crc.getValue() == expected;
          }
        };
  }

  static Checksum sha256(ByteString expected) {
    return () ->
        new Check() {
          private final MessageDigest digest = Hashes.sha256();

          @Override
          public void update(byte[] bytes, int offset, int length) {
            digest.update(bytes, offset, length);
          }

          @Override
          public boolean passes() {
            return ByteString.copyFrom(digest.digest()).equals(expected);
          }
        };
  }
}
