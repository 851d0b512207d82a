package dev.mayfly.formats.file;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Decompresses streams. Each library is behind a class of its own, which loads on first use. */
public final class Decompression {
  private Decompression() {}

  /** Reads every joined member or frame, and fails on a damaged or cut-off one. */
  public static InputStream open(FileKind.Compression compression, InputStream in)
      throws IOException {
    return switch (compression) {
      case NONE -> in;
      case GZIP -> Gzip.open(in);
      case ZSTD -> Zstd.open(in);
    };
  }

  // The JDK's GZIPInputStream takes a later member whose header is damaged for the end of the file.
  private static final class Gzip {
    static InputStream open(InputStream in) throws IOException {
      return GzipCompressorInputStream.builder()
          .setInputStream(new BufferedInputStream(in, 64 << 10))
          .setDecompressConcatenated(true)
          .get();
    }
  }

  private static final class Zstd {
    static InputStream open(InputStream in) throws IOException {
      return new ZstdInputStreamNoFinalizer(in);
    }
  }
}
