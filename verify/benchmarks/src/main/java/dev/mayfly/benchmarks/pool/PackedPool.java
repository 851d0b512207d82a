package dev.mayfly.benchmarks.pool;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.OutputFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/** The different files of a compressed table, in memory. Mayfly's own writer makes the Parquet. */
public final class PackedPool {
  private static final Schema SCHEMA = Schema.parse(Click.COLUMNS);

  /** A Parquet file ends with its footer's length and four letters. */
  private static final int TRAILER_BYTES = 8;

  private static final Map<ClickFiles, List<byte[]>> MADE = new ConcurrentHashMap<>();

  private PackedPool() {}

  static byte[] file(ClickFiles table, int file) {
    ClickFiles pool = table.withoutRepeats();
    return MADE.computeIfAbsent(
            pool,
            _ ->
                IntStream.range(0, pool.files())
                    .parallel()
                    .mapToObj(each -> pack(pool, each))
                    .toList())
        .get(file % pool.files());
  }

  /** The bytes that hold these columns, in Parquet files that take a few forms in turn. */
  static long columnBytes(int files, int forms, IntFunction<byte[]> form, Set<String> columns) {
    long[] each =
        IntStream.range(0, forms)
            .mapToLong(
                index ->
                    footer(form.apply(index)).getRow_groups().stream()
                        .flatMap(group -> group.getColumns().stream())
                        .map(ColumnChunk::getMeta_data)
                        .filter(chunk -> columns.contains(chunk.getPath_in_schema().getFirst()))
                        .mapToLong(chunk -> chunk.getTotal_compressed_size())
                        .sum())
            .toArray();
    return IntStream.range(0, files).mapToLong(file -> each[file % forms]).sum();
  }

  /** The footer of a Parquet file, given all of that or enough of its end. */
  public static FileMetaData footer(byte[] parquet) {
    int end = parquet.length - TRAILER_BYTES;
    int length = ByteBuffer.wrap(parquet).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    try {
      return Util.readFileMetaData(new ByteArrayInputStream(parquet, end - length, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] pack(ClickFiles table, int file) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try {
      if (table.format() == Format.PARQUET) {
        writeParquet(table, file, packed);
      } else {
        writeGzip(table, file, packed);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  private static void writeGzip(ClickFiles table, int file, OutputStream packed)
      throws IOException {
    long first = table.firstBlock(file);
    long size = table.text().size(first, table.firstBlock(file + 1));
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      table
          .text()
          .send(first, 0, size, ByteBuffer.allocate(Table.SCRATCH_BYTES), Channels.newChannel(out));
    }
  }

  private static void writeParquet(ClickFiles table, int file, OutputStream packed)
      throws IOException {
    BatchWriter writer = OutputFormat.PARQUET.open(SCHEMA, packed);
    Batch batch = new Batch(SCHEMA.types());
    for (long block = table.firstBlock(file); block < table.firstBlock(file + 1); block++) {
      for (Click pooled : table.clicks().pooled(Clicks.inPool(block))) {
        append(pooled.shifted(Clicks.shiftOf(block)), batch);
        if (batch.size() == Batch.ROWS) {
          writer.write(batch);
          batch.clear();
        }
      }
    }
    writer.write(batch);
    writer.finish();
  }

  private static void append(Click row, Batch batch) {
    batch.column(0).appendLong(row.ts());
    batch.column(1).appendLong(row.account());
    batch.column(2).appendLong(row.user());
    batch.column(3).appendString(row.url());
    batch.column(4).appendLong(row.bytes());
    batch.column(5).appendLong(row.durationMs());
    batch.setSize(batch.size() + 1);
  }
}
