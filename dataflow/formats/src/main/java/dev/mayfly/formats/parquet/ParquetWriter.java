package dev.mayfly.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.file.BlockChecksums;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Writes Parquet, holding one row group in memory. */
public final class ParquetWriter implements BatchWriter {
  private static final long GROUP_BYTES = 16 << 20;

  /** A row counts for this much at least, however well it compresses. */
  private static final int LEAST_ROW_BYTES = 16;

  private final OutputStream out;
  private final @Nullable BlockChecksums checksums;
  private final long groupBytes;
  private final List<FieldWriter> writers = new ArrayList<>();
  private final List<SchemaElement> elements = new ArrayList<>();
  private final List<ColumnWriter> columns = new ArrayList<>();
  private final List<RowGroup> groups = new ArrayList<>();
  private long offset = Footer.MAGIC.length();
  private long rows;
  private long groupRows;

  /**
   * How a file is stored.
   *
   * @param hasFineChecksums whether its footer has {@link FineChecksums}
   */
  public record Style(PageCodec codec, boolean hasFineChecksums) implements Serializable {
    /** That of outputs, and of tables before level 7. */
    public static final Style PLAIN = new Style(PageCodec.SNAPPY, false);
  }

  private ParquetWriter(
      Schema schema,
      @Nullable List<StoredField> fields,
      Style style,
      OutputStream out,
      long groupBytes)
      throws IOException {
    checksums =
        style.hasFineChecksums() ? new BlockChecksums(out, FineChecksums.BLOCK_BYTES) : null;
    this.out = checksums == null ? out : checksums;
    this.out.write(Footer.MAGIC.getBytes(US_ASCII));
    this.groupBytes = groupBytes;
    elements.add(new SchemaElement("schema").setNum_children(schema.size()));
    FieldWriter.Layout layout =
        new FieldWriter.Layout(elements, columns, style.codec(), style.codec().newCompressor());

    for (Schema.Column column : schema.columns()) {
      StoredField ids = fields == null ? null : fields.get(writers.size());
      writers.add(new FieldWriter(column, ids, false, FieldWriter.Place.ROOT, layout));
    }
  }

  public static BatchWriter open(Schema schema, OutputStream out) throws IOException {
    return open(schema, out, GROUP_BYTES);
  }

  /** With about this much memory for a row group. */
  public static BatchWriter open(Schema schema, OutputStream out, long groupBytes)
      throws IOException {
    return new ParquetWriter(schema, null, Style.PLAIN, out, groupBytes);
  }

  /** Starts a file as Iceberg wants it. The caller must keep nulls out of required fields. */
  public static ParquetWriter openForTable(
      Schema schema, List<StoredField> fields, Style style, OutputStream out, long groupBytes)
      throws IOException {
    return new ParquetWriter(schema, fields, style, out, groupBytes);
  }

  /** Once it is finished, what its columns that are not nested hold. */
  public List<ColumnMetrics> metrics() {
    return columns.stream()
        .filter(column -> !column.isInNestedColumn())
        .map(ColumnWriter::metrics)
        .toList();
  }

  /** Where each row group starts. */
  public List<Long> groupOffsets() {
    return groups.stream().map(RowGroup::getFile_offset).toList();
  }

  @Override
  public void write(Batch batch) throws IOException {
    long buffered = 0;
    long raw = 0;
    for (int index = 0; index < writers.size(); index++) {
      writers.get(index).write(batch.column(index), batch.size());
    }
    for (ColumnWriter column : columns) {
      buffered += column.bufferedBytes();
      raw += column.rawBytes();
    }
    rows += batch.size();
    groupRows += batch.size();
    if (groupRows * LEAST_ROW_BYTES >= groupBytes
        || (buffered >= groupBytes && raw < groupBytes / 4)) {
      endGroup();
    } else if (buffered >= groupBytes) {
      // The open pages of many columns fill the memory long before the group is large.
      for (ColumnWriter column : columns) {
        column.endPage();
      }
    }
  }

  private void endGroup() throws IOException {
    long start = offset;
    long uncompressed = 0;
    List<ColumnChunk> chunks = new ArrayList<>();
    for (ColumnWriter column : columns) {
      ColumnChunk chunk = column.endChunk(out, offset);
      chunks.add(chunk);
      offset += chunk.getMeta_data().getTotal_compressed_size();
      uncompressed += chunk.getMeta_data().getTotal_uncompressed_size();
    }
    groups.add(
        new RowGroup(chunks, uncompressed, groupRows)
            .setFile_offset(start)
            .setTotal_compressed_size(offset - start));
    groupRows = 0;
  }

  @Override
  public long rows() {
    return rows;
  }

  @Override
  public void finish() throws IOException {
    if (groupRows > 0) {
      endGroup();
    }

    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    List<KeyValue> keys = checksums == null ? List.of() : FineChecksums.entriesFor(checksums);
    Util.writeFileMetaData(
        new FileMetaData(1, elements, rows, groups)
            .setKey_value_metadata(keys.isEmpty() ? null : keys)
            .setColumn_orders(
                Collections.nCopies(columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())))
            .setCreated_by("mayfly version 0.7.0 (build 0)"),
        footer);
    if (footer.size() > Footer.LARGEST) {
      throw new BadInputException(
          "A file of the output needs a footer of over 64 MiB, which no job could read. Publish"
              + " fewer columns, or use another format.");
    }
    footer.writeTo(out);
    out.write(ColumnWriter.littleEndian(Integer.BYTES).putInt(footer.size()).array());
    out.write(Footer.MAGIC.getBytes(US_ASCII));
  }
}
