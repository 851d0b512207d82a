package dev.mayfly.tables.write;

import dev.mayfly.api.task.StoredObject;
import dev.mayfly.formats.parquet.ColumnMetrics;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a writer tells the commit stage of one data file, in its segment's note. Values and bounds
 * are in Iceberg's binary form.
 *
 * @param checksums as {@link dev.mayfly.api.task.InputFile} has them
 */
public record WrittenFile(
    List<byte @Nullable []> partition,
    List<ColumnMetrics> columns,
    List<Long> groupOffsets,
    int orderId,
    List<Integer> checksums) {
  /** The end of a data file's key. */
  public static final String EXTENSION = "parquet";

  /** Whether a segment of a statement's stages is a data file. */
  public static boolean isData(StoredObject segment) {
    return segment.key().endsWith("." + EXTENSION)
        && !segment.key().endsWith("." + TallySink.DELETES);
  }

  public byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      writeTo(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private void writeTo(DataOutputStream out) throws IOException {
    out.writeShort(partition.size());
    for (byte[] value : partition) {
      write(value, out);
    }
    out.writeShort(columns.size());
    for (ColumnMetrics column : columns) {
      out.writeInt(column.fieldId());
      out.writeLong(column.bytes());
      out.writeLong(column.nulls());
      out.writeLong(column.nans());
      write(column.least(), out);
      write(column.most(), out);
    }
    out.writeShort(groupOffsets.size());
    for (long offset : groupOffsets) {
      out.writeLong(offset);
    }
    out.writeInt(orderId);
    for (int checksum : checksums) {
      out.writeInt(checksum);
    }
  }

  public static WrittenFile decode(ByteBuffer note) {
    List<byte @Nullable []> partition = new ArrayList<>();
    for (int left = note.getShort(); left > 0; left--) {
      partition.add(read(note));
    }
    List<ColumnMetrics> columns = new ArrayList<>();
    for (int left = note.getShort(); left > 0; left--) {
      columns.add(
          new ColumnMetrics(
              note.getInt(),
              note.getLong(),
              note.getLong(),
              note.getLong(),
              read(note),
              read(note)));
    }
    List<Long> offsets = new ArrayList<>();
    for (int left = note.getShort(); left > 0; left--) {
      offsets.add(note.getLong());
    }
    int orderId = note.getInt();
    List<Integer> checksums = new ArrayList<>();
    while (note.hasRemaining()) {
      checksums.add(note.getInt());
    }
    return new WrittenFile(partition, columns, offsets, orderId, checksums);
  }

  private static void write(byte @Nullable [] value, DataOutputStream out) throws IOException {
    out.writeShort(value == null ? -1 : value.length);
    if (value != null) {
      out.write(value);
    }
  }

  private static byte @Nullable [] read(ByteBuffer note) {
    int length = note.getShort();
    if (length < 0) {
      return null;
    }
    byte[] value = new byte[length];
    note.get(value);
    return value;
  }
}
