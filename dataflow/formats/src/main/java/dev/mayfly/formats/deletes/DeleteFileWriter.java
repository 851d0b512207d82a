package dev.mayfly.formats.deletes;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.parquet.PageCodec;
import dev.mayfly.formats.parquet.ParquetWriter;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Writes the positions of one data file's deleted rows, in the forms that a scan reads. */
public final class DeleteFileWriter {
  private static final long GROUP_BYTES = 32 << 20;

  private DeleteFileWriter() {}

  /** Writes a whole Parquet file of position deletes. */
  public static void writePositions(
      String location, Roaring64NavigableMap positions, OutputStream out) throws IOException {
    TableFormat format = DeletedPositions.COLUMNS;
    List<StoredField> required =
        Objects.requireNonNull(format.fieldIds()).stream()
            .map(field -> new StoredField(field.id(), true, List.of()))
            .toList();
    ParquetWriter parquet =
        ParquetWriter.openForTable(
            format.declared(),
            required,
            new ParquetWriter.Style(PageCodec.ZSTD, false),
            out,
            GROUP_BYTES);
    byte[] path = location.getBytes(StandardCharsets.UTF_8);
    Batch rows = format.newBatch();
    for (LongIterator each = positions.getLongIterator(); each.hasNext(); ) {
      rows.clear();
      while (each.hasNext() && rows.column(1).size() < Batch.ROWS) {
        rows.column(0).appendBytes(path);
        rows.column(1).appendLong(each.next());
      }
      rows.setSize(rows.column(1).size());
      parquet.write(rows);
    }
    parquet.finish();
  }

  /**
   * The bytes of a deletion vector: a length, a magic number, a bitmap, and the CRC-32 of the last
   * two.
   */
  public static byte[] vectorOf(Roaring64NavigableMap positions) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeInt(DeleteFiles.VECTOR_MAGIC);
    positions.runOptimize();
    positions.serializePortable(out);
    CRC32 crc = new CRC32();
    crc.update(bytes.toByteArray());
    return ByteBuffer.allocate(bytes.size() + 2 * Integer.BYTES)
        .putInt(bytes.size())
        .put(bytes.toByteArray())
        .putInt((int) crc.getValue())
        .array();
  }
}
