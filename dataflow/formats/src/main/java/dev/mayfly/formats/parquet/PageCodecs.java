package dev.mayfly.formats.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.airlift.compress.MalformedInputException;
import io.airlift.compress.lz4.Lz4Decompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;

/** Decompresses pages. */
final class PageCodecs {
  /** The room that decompressing, and then decoding, need after a page's bytes. */
  static final int SPARE_BYTES = Math.max(Bits.PADDING, Unsnappy.OVERRUN);

  private PageCodecs() {}

  /** Fills {@code out[at, at + length)} from all that remains in a heap buffer. */
  static void decompress(
      CompressionCodec codec, ByteBuffer in, byte[] out, int at, int length, boolean numbers)
      throws IOException {
    if (length == 0) {
      return;
    }
    byte[] bytes = Bits.array(in);
    int from = in.position();
    int count = in.remaining();
    long produced;
    try {
      produced =
          switch (codec) {
            case UNCOMPRESSED -> {
              in.get(out, at, length);
              yield count;
            }
            case SNAPPY -> {
              Unsnappy.decompress(in, out, at, length, numbers);
              yield length;
            }
            case LZ4_RAW -> new Lz4Decompressor().decompress(bytes, from, count, out, at, length);
            case ZSTD -> Zstd.decompressByteArray(out, at, length, bytes, from, count);
            case GZIP -> gunzip(new ByteArrayInputStream(bytes, from, count), out, at, length);
            case LZO, BROTLI, LZ4 ->
                throw new IOException(codec + " is not supported; use snappy, gzip or zstd");
          };
    } catch (MalformedInputException | ZstdException e) {
      throw new IOException("a page can't be decompressed", e);
    }
    if (produced != length) {
      throw new IOException("a page has another size than its header says");
    }
  }

  private static int gunzip(InputStream in, byte[] out, int at, int length) throws IOException {
    try (InputStream plain = new GZIPInputStream(in, 8 << 10)) {
      int count = plain.readNBytes(out, at, length);
      // Reading to the end checks the checksum.
      return plain.read() < 0 ? count : -1;
    }
  }
}
