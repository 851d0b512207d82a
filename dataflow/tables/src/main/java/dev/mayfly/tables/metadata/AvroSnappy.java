package dev.mayfly.tables.metadata;

import io.airlift.compress.snappy.SnappyCompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.apache.avro.file.Codec;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/**
 * Avro's Snappy, in which another engine may write manifests: a block, and then the CRC-32 of its
 * plain bytes. Avro's own needs a native library.
 */
public final class AvroSnappy extends Codec {
  /** Lets Avro read such files. */
  public static void register() {
    CodecFactory.addCodec(
        DataFileConstants.SNAPPY_CODEC,
        new CodecFactory() {
          @Override
          protected Codec createInstance() {
            return new AvroSnappy();
          }
        });
  }

  @Override
  public String getName() {
    return DataFileConstants.SNAPPY_CODEC;
  }

  @Override
  public ByteBuffer compress(ByteBuffer block) {
    byte[] plain = ByteBuffers.toByteArray(block);
    var snappy = new SnappyCompressor();
    byte[] out = new byte[snappy.maxCompressedLength(plain.length) + Integer.BYTES];
    int length = snappy.compress(plain, 0, plain.length, out, 0, out.length);
    return ByteBuffer.wrap(out, 0, length + Integer.BYTES).putInt(length, checksumOf(plain));
  }

  @Override
  public ByteBuffer decompress(ByteBuffer block) throws IOException {
    byte[] stored = ByteBuffers.toByteArray(block);
    int length = stored.length - Integer.BYTES;
    byte[] plain = new byte[SnappyDecompressor.getUncompressedLength(stored, 0)];
    var _ = new SnappyDecompressor().decompress(stored, 0, length, plain, 0, plain.length);
    if (ByteBuffer.wrap(stored).getInt(length) != checksumOf(plain)) {
      throw new IOException("a block fails its checksum");
    }
    return ByteBuffer.wrap(plain);
  }

  private static int checksumOf(byte[] bytes) {
    var crc = new CRC32();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AvroSnappy;
  }

  @Override
  public int hashCode() {
    return getName().hashCode();
  }
}
