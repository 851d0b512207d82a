package dev.mayfly.formats.parquet;

import com.github.luben.zstd.Zstd;
import io.airlift.compress.snappy.SnappyCompressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.format.CompressionCodec;

/** A way to compress the pages that are written. Each is named as Parquet and Iceberg name it. */
public enum PageCodec {
  ZSTD,
  SNAPPY,
  GZIP,
  UNCOMPRESSED;

  /** Level 3 saved 0.3% of a table of clicks. See journal/fewer-bytes-in-tables.md. */
  private static final int ZSTD_LEVEL = 1;

  /** Belongs to one writer. */
  interface Compressor {
    /** Compresses the start of an array. */
    ByteBuffer compress(byte[] page, int length) throws IOException;
  }

  CompressionCodec stored() {
    return CompressionCodec.valueOf(name());
  }

  Compressor newCompressor() {
    return switch (this) {
      case ZSTD -> PageCodec::zstd;
      case SNAPPY -> snappy(new SnappyCompressor());
      case GZIP -> PageCodec::gzip;
      case UNCOMPRESSED -> (page, length) -> ByteBuffer.wrap(page, 0, length);
    };
  }

  private static ByteBuffer zstd(byte[] page, int length) {
    byte[] out = new byte[(int) Zstd.compressBound(length)];
    return ByteBuffer.wrap(
        out, 0, (int) Zstd.compressByteArray(out, 0, out.length, page, 0, length, ZSTD_LEVEL));
  }

  private static Compressor snappy(SnappyCompressor snappy) {
    return (page, length) -> {
      byte[] out = new byte[snappy.maxCompressedLength(length)];
      return ByteBuffer.wrap(out, 0, snappy.compress(page, 0, length, out, 0, out.length));
    };
  }

  private static ByteBuffer gzip(byte[] page, int length) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (OutputStream zipped = new GZIPOutputStream(out)) {
      zipped.write(page, 0, length);
    }
    return ByteBuffer.wrap(out.toByteArray());
  }
}
