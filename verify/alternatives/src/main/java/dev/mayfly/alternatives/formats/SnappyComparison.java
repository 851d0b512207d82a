package dev.mayfly.alternatives.formats;

import dev.mayfly.formats.parquet.Unsnappy;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.v3.snappy.SnappyNativeDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.xerial.snappy.Snappy;

/**
 * Decompresses the pages of some columns of a Parquet file with each Snappy decoder in turn, and
 * prints the least CPU time of several rounds. The file must have version 1 pages.
 *
 * <p>Usage: {@code SnappyComparison FILE COLUMN...}
 */
public final class SnappyComparison {
  private static final int ROUNDS = 9;
  private static final int TRAILER = 8;

  private interface Decoder {
    void decode(byte[] stored, byte[] out, int length) throws IOException;
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Page(byte[] stored, int length) {}

  private SnappyComparison() {}

  public static void main(String[] arguments) throws IOException {
    byte[] file = Files.readAllBytes(Path.of(arguments[0]));
    Map<String, Decoder> decoders = decoders();
    for (String column : List.of(arguments).subList(1, arguments.length)) {
      List<Page> pages = pages(file, column);
      int room =
          pages.stream()
              .mapToInt(page -> page.length() + ElementSnappy.workspace(page.stored().length))
              .max()
              .orElseThrow(() -> new IllegalArgumentException("The file has no column " + column));
      byte[] out = new byte[room];
      for (Decoder decoder : decoders.values()) {
        check(decoder, pages, out);
      }
      Map<String, Long> least = new LinkedHashMap<>();
      for (int round = 0; round < ROUNDS; round++) {
        for (var decoder : decoders.entrySet()) {
          least.merge(decoder.getKey(), millis(decoder.getValue(), pages, out), Math::min);
        }
      }
      System.out.println(column + ", in ms: " + least);
    }
  }

  private static Map<String, Decoder> decoders() {
    var java = new SnappyDecompressor();
    var library = new SnappyNativeDecompressor();
    Map<String, Decoder> decoders = new LinkedHashMap<>();
    decoders.put("aircompressor 2", (in, out, n) -> java.decompress(in, 0, in.length, out, 0, n));
    decoders.put("snappy-java", (in, out, _) -> Snappy.uncompress(in, 0, in.length, out, 0));
    decoders.put(
        "aircompressor 3", (in, out, n) -> library.decompress(in, 0, in.length, out, 0, n));
    decoders.put(
        "by element", (in, out, n) -> ElementSnappy.decompress(ByteBuffer.wrap(in), out, 0, n));
    decoders.put(
        "as text", (in, out, n) -> Unsnappy.decompress(ByteBuffer.wrap(in), out, 0, n, false));
    decoders.put(
        "as numbers", (in, out, n) -> Unsnappy.decompress(ByteBuffer.wrap(in), out, 0, n, true));
    return decoders;
  }

  private static void check(Decoder decoder, List<Page> pages, byte[] out) throws IOException {
    for (Page page : pages) {
      Arrays.fill(out, (byte) 1);
      decoder.decode(page.stored(), out, page.length());
      if (!Arrays.equals(Arrays.copyOf(out, page.length()), Snappy.uncompress(page.stored()))) {
        throw new IllegalStateException("The decoders disagree");
      }
    }
  }

  private static long millis(Decoder decoder, List<Page> pages, byte[] out) throws IOException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long start = threads.getCurrentThreadCpuTime();
    for (Page page : pages) {
      decoder.decode(page.stored(), out, page.length());
    }
    return (threads.getCurrentThreadCpuTime() - start) / 1_000_000;
  }

  private static List<Page> pages(byte[] file, String column) throws IOException {
    int length = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - TRAILER);
    InputStream footer = new ByteArrayInputStream(file, file.length - TRAILER - length, length);
    List<Page> pages = new ArrayList<>();
    for (RowGroup group : Util.readFileMetaData(footer).getRow_groups()) {
      for (ColumnChunk chunk : group.getColumns()) {
        if (String.join(".", chunk.getMeta_data().getPath_in_schema()).equals(column)) {
          addPages(file, chunk.getMeta_data(), pages);
        }
      }
    }
    return pages;
  }

  private static void addPages(byte[] file, ColumnMetaData chunk, List<Page> pages)
      throws IOException {
    long dictionary = chunk.getDictionary_page_offset();
    long start = dictionary > 0 ? dictionary : chunk.getData_page_offset();
    var in = new ByteArrayInputStream(file, (int) start, (int) chunk.getTotal_compressed_size());
    while (in.available() > 0) {
      PageHeader header = Util.readPageHeader(in);
      byte[] stored = in.readNBytes(header.getCompressed_page_size());
      pages.add(new Page(stored, header.getUncompressed_page_size()));
    }
  }
}
