package dev.mayfly.tables.outside;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Notes which snapshot added each file, as a scan's manifests pass through it. The library's reader
 * leaves that out, and a name can come back with other bytes. Thread-safe.
 */
final class FileOrigins implements FileIO {
  private static final long serialVersionUID = 1;
  private static final int DELETED = 2;
  private static final Schema ENTRY =
      new Schema(
          NestedField.required(0, "status", Types.IntegerType.get()),
          NestedField.optional(1, "snapshot_id", Types.LongType.get()),
          NestedField.required(2, "data_file", Types.StructType.of(DataFile.FILE_PATH)));

  private final OutsideFiles files;
  private final transient Map<String, Optional<Long>> addedBy = new ConcurrentHashMap<>();

  FileOrigins(OutsideFiles files) {
    this.files = files;
  }

  /** The snapshot's id, for a file that the scan has found. */
  String of(ContentFile<?> file) {
    return String.valueOf(Objects.requireNonNull(addedBy.get(file.location())).orElse(null));
  }

  /** The snapshot itself, or null if the table no longer has it. */
  @Nullable Snapshot snapshotOf(ContentFile<?> file, TableMetadata table) {
    return Objects.requireNonNull(addedBy.get(file.location())).map(table::snapshot).orElse(null);
  }

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    InputFile held = files.newInputFile(manifest);
    try (CloseableIterable<StructLike> entries =
        InternalData.read(FileFormat.AVRO, held).project(ENTRY).build()) {
      for (StructLike entry : entries) {
        if (entry.get(0, Integer.class) != DELETED) {
          Long own = entry.get(1, Long.class);
          addedBy.put(
              entry.get(2, StructLike.class).get(0, String.class),
              Optional.ofNullable(own == null ? manifest.snapshotId() : own));
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(e);
    }
    return held;
  }

  @Override
  public InputFile newInputFile(String location) {
    return files.newInputFile(location);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return files.newOutputFile(location);
  }

  @Override
  public void deleteFile(String location) {
    files.deleteFile(location);
  }
}
