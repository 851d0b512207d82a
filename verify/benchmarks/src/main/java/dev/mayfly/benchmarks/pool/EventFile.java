package dev.mayfly.benchmarks.pool;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.parquet.ParquetWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * The first file of {@link Events}, from which any other is made as it is served. Mayfly's writer
 * makes it, but for its three keys. Those are plain numbers with no statistics, so that a constant
 * can be added to each.
 */
final class EventFile {
  private static final List<ToLongFunction<Event>> KEYS =
      List.of(Event::id, Event::ts, Event::user);
  private static final int USER = 2;
  private static final int PAGE_ROWS = 1 << 16;
  private static final int MAGIC_BYTES = 4;
  private static final Map<Events, EventFile> MADE = new ConcurrentHashMap<>();

  /** Where some values of a key lie. */
  private record Page(int key, int start, int end) {}

  private final int rows;
  private final List<Page> pages = new ArrayList<>();
  private final byte[] first;

  private EventFile(Events one) {
    rows = one.rows();
    try {
      first = withPlainKeys(written(one));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static EventFile of(Events table) {
    return MADE.computeIfAbsent(new Events(table.wide(), table.rows(), 0, 1), EventFile::new);
  }

  byte[] first() {
    return first;
  }

  private static byte[] written(Events one) throws IOException {
    Schema schema = Schema.parse(one.columns());
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    BatchWriter writer = ParquetWriter.open(schema, file, 256 << 20);
    Batch batch = new Batch(schema.types());
    for (int row = 0; row < one.rows(); row++) {
      append(new Event(0, row, one.rows()), batch);
      if (batch.size() == Batch.ROWS) {
        writer.write(batch);
        batch.clear();
      }
    }
    writer.write(batch);
    writer.finish();
    return file.toByteArray();
  }

  private static void append(Event event, Batch batch) {
    int column = 0;
    while (column < KEYS.size()) {
      batch.column(column++).appendLong(0);
    }
    batch.column(column++).appendLong(event.account());
    batch.column(column++).appendString(event.url());
    batch.column(column++).appendString(event.agent());
    batch.column(column++).appendString(event.country());
    batch.column(column++).appendLong(event.bytes());
    batch.column(column++).appendLong(event.durationMs());
    for (int more = 0; column < batch.width(); more++) {
      batch.column(column++).append(event.more(more));
    }
    batch.setSize(batch.size() + 1);
  }

  private byte[] withPlainKeys(byte[] written) throws IOException {
    FileMetaData footer = PackedPool.footer(written);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(written, 0, MAGIC_BYTES);
    int firstRow = 0;
    for (RowGroup group : footer.getRow_groups()) {
      int start = out.size();
      for (int column = 0; column < group.getColumnsSize(); column++) {
        ColumnChunk chunk = group.getColumns().get(column);
        if (column < KEYS.size()) {
          footer.getSchema().get(1 + column).setRepetition_type(FieldRepetitionType.REQUIRED);
          writeKey(column, firstRow, chunk.getMeta_data(), out);
        } else {
          move(chunk.getMeta_data(), written, out);
        }
      }
      firstRow += (int) group.getNum_rows();
      group.setFile_offset(start).setTotal_compressed_size(out.size() - start);
    }
    int end = out.size();
    Util.writeFileMetaData(footer, out);
    out.write(
        ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN).putInt(out.size() - end).array());
    out.write(written, 0, MAGIC_BYTES);
    return out.toByteArray();
  }

  private static void move(ColumnMetaData chunk, byte[] written, ByteArrayOutputStream out) {
    boolean indexed = chunk.isSetDictionary_page_offset();
    long from = indexed ? chunk.getDictionary_page_offset() : chunk.getData_page_offset();
    chunk.setData_page_offset(chunk.getData_page_offset() - from + out.size());
    if (indexed) {
      chunk.setDictionary_page_offset(out.size());
    }
    out.write(written, (int) from, (int) chunk.getTotal_compressed_size());
  }

  private void writeKey(int key, int firstRow, ColumnMetaData chunk, ByteArrayOutputStream out)
      throws IOException {
    int start = out.size();
    int end = firstRow + (int) chunk.getNum_values();
    for (int from = firstRow; from < end; from += PAGE_ROWS) {
      int count = Math.min(PAGE_ROWS, end - from);
      ByteBuffer values = ByteBuffer.allocate(Long.BYTES * count).order(LITTLE_ENDIAN);
      for (int row = from; row < from + count; row++) {
        values.putLong(KEYS.get(key).applyAsLong(new Event(0, row, rows)));
      }
      Util.writePageHeader(
          new PageHeader(PageType.DATA_PAGE, values.limit(), values.limit())
              .setData_page_header(
                  new DataPageHeader(count, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
          out);
      pages.add(new Page(key, out.size(), out.size() + values.limit()));
      out.write(values.array());
    }
    chunk.unsetStatistics();
    chunk.unsetEncoding_stats();
    chunk.unsetDictionary_page_offset();
    chunk
        .setEncodings(List.of(Encoding.PLAIN))
        .setCodec(CompressionCodec.UNCOMPRESSED)
        .setData_page_offset(start)
        .setTotal_compressed_size(out.size() - start)
        .setTotal_uncompressed_size(out.size() - start);
  }

  /** Writes the bytes of a file from {@code from} up to {@code to}. */
  void send(long file, int from, int to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    int at = from;
    for (Page page : pages) {
      if (page.end() > at && page.start() < to) {
        Table.writeRange(first, at, page.start(), scratch, out);
        int start = Math.max(at, page.start());
        at = Math.min(to, page.end());
        sendKeys(page, file, start, at, scratch, out);
      }
    }
    Table.writeRange(first, at, to, scratch, out);
  }

  private void sendKeys(
      Page page, long file, int from, int to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    ToLongFunction<Event> key = KEYS.get(page.key());
    int row = 0;
    while (new Event(0, row, rows).user() == Event.BOT) {
      row++;
    }
    long shift =
        key.applyAsLong(new Event(file, row, rows)) - key.applyAsLong(new Event(0, row, rows));
    ByteBuffer values = ByteBuffer.wrap(first).order(LITTLE_ENDIAN);
    ByteBuffer shifted = scratch.duplicate().clear().order(LITTLE_ENDIAN);
    int start = from - (from - page.start()) % Long.BYTES;
    for (int at = start; at < to; at += Long.BYTES) {
      long value = values.getLong(at);
      shifted.putLong(page.key() == USER && value == Event.BOT ? value : value + shift);
    }
    Table.writeFully(shifted.limit(to - start).position(from - start), out);
  }
}
