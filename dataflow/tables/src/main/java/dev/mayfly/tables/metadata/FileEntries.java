package dev.mayfly.tables.metadata;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.formats.parquet.ColumnMetrics;
import dev.mayfly.tables.write.WrittenFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** Makes a data file's entry in a manifest, and reads from one what a scan needs. */
public final class FileEntries {
  /**
   * A file's checksums are the lower bound of this field, the last that Iceberg allows and one that
   * no table has. Other engines pass over it, as they must for a dropped column. The value is one
   * byte, the base-2 logarithm of the block size, and then each block's CRC-32C, big-endian.
   */
  public static final int CHECKSUMS_FIELD = Integer.MAX_VALUE - 200;

  private static final byte BLOCK_BITS =
      (byte) Integer.numberOfTrailingZeros(InputFile.BLOCK_BYTES);

  private FileEntries() {}

  public static DataFile entryOf(
      StoredObject object, ByteBuffer note, PartitionSpec spec, EntryStyle style) {
    Supplier<WrittenFile> decoder = () -> WrittenFile.decode(note.duplicate());
    WrittenFile written = decoder.get();
    DataFiles.Builder entry =
        DataFiles.builder(spec)
            .withPath(style.locationOf(object.key()))
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(object.size())
            .withMetrics(
                LazyMetrics.of(
                    object.rows(), () -> metrics(object.rows(), decoder.get(), spec, style)))
            .withSortOrderId(written.orderId())
            .withSplitOffsets(written.groupOffsets());
    if (!spec.fields().isEmpty()) {
      entry.withPartition(partition(written, spec.partitionType()));
    }
    return entry.build();
  }

  /**
   * The entry of a file that hides so many rows of one data file. Both bounds of its paths say
   * which.
   */
  public static DeleteFile entryOf(
      InputFile deletes, long rows, DataFile data, PartitionSpec spec, EntryStyle style) {
    int paths = MetadataColumns.DELETE_FILE_PATH.fieldId();
    ByteBuffer path = ByteBuffer.wrap(data.location().getBytes(StandardCharsets.UTF_8));
    FileMetadata.Builder entry =
        FileMetadata.deleteFileBuilder(spec)
            .ofPositionDeletes()
            .withPath(style.locationOf(deletes.key()))
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(deletes.size())
            .withReferencedDataFile(data.location())
            .withMetrics(
                new Metrics(
                    rows,
                    null,
                    Map.of(paths, rows),
                    Map.of(paths, 0L),
                    null,
                    style.bounded().test(CHECKSUMS_FIELD)
                        ? Map.of(paths, path, CHECKSUMS_FIELD, encoded(deletes.checksums()))
                        : Map.of(paths, path),
                    Map.of(paths, path)));
    return (spec.fields().isEmpty() ? entry : entry.withPartition(data.partition())).build();
  }

  private static ByteBuffer encoded(List<Integer> checksums) {
    ByteBuffer bytes = ByteBuffer.allocate(1 + Integer.BYTES * checksums.size()).put(BLOCK_BITS);
    checksums.forEach(bytes::putInt);
    return bytes.flip();
  }

  private static PartitionData partition(WrittenFile written, Types.StructType type) {
    PartitionData values = new PartitionData(type);
    for (int index = 0; index < values.size(); index++) {
      byte[] bytes = written.partition().get(index);
      if (bytes != null) {
        Object value = Conversions.fromByteBuffer(values.getType(index), ByteBuffer.wrap(bytes));
        values.set(index, value instanceof CharSequence text ? text.toString() : value);
      }
    }
    return values;
  }

  private static Metrics metrics(
      long rows, WrittenFile written, PartitionSpec spec, EntryStyle style) {
    Map<Integer, Long> sizes = new HashMap<>();
    Map<Integer, Long> values = new HashMap<>();
    Map<Integer, Long> nulls = new HashMap<>();
    Map<Integer, Long> nans = new HashMap<>();
    Map<Integer, ByteBuffer> lower = new HashMap<>();
    Map<Integer, ByteBuffer> upper = new HashMap<>();
    for (ColumnMetrics column : written.columns()) {
      int id = column.fieldId();
      sizes.put(id, column.bytes());
      values.put(id, rows);
      nulls.put(id, column.nulls());
      if (spec.schema().findType(id) instanceof Types.DoubleType
          || spec.schema().findType(id) instanceof Types.FloatType) {
        nans.put(id, column.nans());
      }
      if (column.least() != null) {
        lower.put(id, ByteBuffer.wrap(column.least()));
      }
      if (column.most() != null) {
        upper.put(id, ByteBuffer.wrap(column.most()));
      }
    }
    lower.put(CHECKSUMS_FIELD, encoded(written.checksums()));

    List.of(lower, upper)
        .forEach(bounds -> bounds.keySet().removeIf(id -> !style.bounded().test(id)));
    return new Metrics(rows, sizes, values, nulls, nans, lower, upper);
  }

  /** The file as a scan reads it. Its checksums pin it, so it has no ETag. */
  public static InputFile inputOf(ContentFile<?> entry) {
    String key = MetadataFiles.keyOf(entry.location());
    long blocks = Math.ceilDiv(entry.fileSizeInBytes(), InputFile.BLOCK_BYTES);
    ByteBuffer stored =
        entry.lowerBounds() == null ? null : entry.lowerBounds().get(CHECKSUMS_FIELD);
    if (stored == null
        || stored.remaining() != 1 + Integer.BYTES * blocks
        || stored.get(stored.position()) != BLOCK_BITS) {
      throw new BadInputException(
          "The table's manifest lacks a checksum for each MiB of " + key + ".");
    }
    List<Integer> checksums = new ArrayList<>();
    for (ByteBuffer rest = stored.slice().position(1); rest.hasRemaining(); ) {
      checksums.add(rest.getInt());
    }
    return new InputFile(key, entry.fileSizeInBytes(), "", checksums, folderOf(entry));
  }

  /**
   * Stands for its partition and then its commit, by which a materialized view cuts a table into
   * parts.
   */
  private static String folderOf(ContentFile<?> entry) {
    StringBuilder partition = new StringBuilder().append(entry.specId());
    for (int field = 0; field < entry.partition().size(); field++) {
      partition.append('/').append(entry.partition().get(field, Object.class));
    }
    return UUID.nameUUIDFromBytes(partition.toString().getBytes(StandardCharsets.UTF_8))
        + "/"
        + entry.dataSequenceNumber();
  }
}
