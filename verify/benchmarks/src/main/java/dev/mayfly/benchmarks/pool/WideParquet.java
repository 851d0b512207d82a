package dev.mayfly.benchmarks.pool;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.parquet.ParquetWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Makes blocks of wide rows into one Parquet file. Mayfly's own writer makes it. The keys' columns
 * then lose their checksums and statistics, which a tag would falsify.
 */
final class WideParquet {
  private static final Schema SCHEMA = Schema.parse(WideRows.DECLARED);
  private static final Set<String> KEYS = Set.of("account_id", "user_id");
  private static final int MAGIC_BYTES = 4;

  /** Each file is one row group, as the writers of logs make files of these sizes. */
  private static final long GROUP_BYTES = 256 << 20;

  /** A page's first bytes are levels and lengths, which might look like blanks. */
  private static final int LEADING_BYTES = 8;

  private final byte[] written;
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final IntStream.Builder blanks = IntStream.builder();

  private WideParquet(byte[] written) {
    this.written = written;
  }

  static Stencil file(int firstBlock, int blocks) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    BatchWriter writer = ParquetWriter.open(SCHEMA, file, GROUP_BYTES);
    Batch batch = new Batch(SCHEMA.types());
    for (int block = firstBlock; block < firstBlock + blocks; block++) {
      for (List<Object> row : WideRows.values(block).toList()) {
        append(row, batch);
        if (batch.size() == Batch.ROWS) {
          writer.write(batch);
          batch.clear();
        }
      }
    }
    writer.write(batch);
    writer.finish();
    return new WideParquet(file.toByteArray()).rewrite();
  }

  private static void append(List<Object> row, Batch batch) {
    for (int i = 0; i < row.size(); i++) {
      if (row.get(i) instanceof String text) {
        batch.column(i).appendString(text);
      } else {
        batch.column(i).appendLong((Long) row.get(i));
      }
    }
    batch.setSize(batch.size() + 1);
  }

  private Stencil rewrite() throws IOException {
    FileMetaData footer = PackedPool.footer(written);
    out.write(written, 0, MAGIC_BYTES);
    for (RowGroup group : footer.getRow_groups()) {
      int start = out.size();
      for (ColumnChunk chunk : group.getColumns()) {
        copy(chunk.getMeta_data());
      }
      group.setFile_offset(start).setTotal_compressed_size(out.size() - start);
    }
    int end = out.size();
    Util.writeFileMetaData(footer, out);
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    out.write(length.putInt(out.size() - end).array());
    out.write(written, 0, MAGIC_BYTES);
    return new Stencil(out.toByteArray(), blanks.build().toArray(), null);
  }

  private void copy(ColumnMetaData chunk) throws IOException {
    boolean isKey = KEYS.contains(chunk.getPath_in_schema().getFirst());
    boolean indexed = chunk.isSetDictionary_page_offset();
    long from = indexed ? chunk.getDictionary_page_offset() : chunk.getData_page_offset();
    var in = new ByteArrayInputStream(written, (int) from, (int) chunk.getTotal_compressed_size());
    int start = out.size();
    chunk.setData_page_offset(start);
    while (in.available() > 0) {
      PageHeader header = Util.readPageHeader(in);
      byte[] page = in.readNBytes(header.getCompressed_page_size());
      if (isKey) {
        header.unsetCrc();
        chunk.unsetStatistics();
      }
      Util.writePageHeader(header, out);
      if (header.isSetDictionary_page_header()) {
        chunk.setDictionary_page_offset(start).setData_page_offset(out.size() + page.length);
      }
      if (isKey
          && (header.isSetDictionary_page_header()
              || header.getData_page_header().getEncoding() == Encoding.PLAIN)) {
        findBlanks(page);
      }
      out.write(page);
    }
    chunk.setTotal_compressed_size(out.size() - start);
  }

  /** Looks in a snappy page's literals, since the rest of it refers back to them. */
  private void findBlanks(byte[] page) {
    int at = 0;
    while (page[at++] < 0) {
      // This passes over the page's length.
    }
    for (int decoded = 0; at < page.length; ) {
      int element = page[at++] & 0xFF;
      if (element % 4 != 0) {
        at += 1 << (element % 4 - 1);
        decoded += element % 4 == 1 ? 4 + (element >> 2) % 8 : 1 + (element >> 2);
        continue;
      }
      int lengthBytes = Math.max(0, (element >> 2) - 59);
      int length = lengthBytes == 0 ? element >> 2 : 0;
      for (int i = 0; i < lengthBytes; i++) {
        length |= (page[at++] & 0xFF) << (Byte.SIZE * i);
      }
      for (int end = at + length + 1; at < end; at++, decoded++) {
        if (decoded >= LEADING_BYTES && Tag.blank(page[at]) >= 0) {
          blanks.add(out.size() + at);
        }
      }
    }
  }
}
