package dev.mayfly.formats.deletes;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.Amendments.DeletionVector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.OtherScans;
import dev.mayfly.formats.RowFilter;
import dev.mayfly.formats.Scan;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads delete files. */
record DeleteFiles(FileSource source) {
  static final TableFormat NO_COLUMNS =
      new TableFormat(
          "delete files",
          Schema.of(),
          new int[0],
          TableOptions.parse(Map.of("format", "parquet")),
          Map.of(),
          Map.of(),
          new RowFilter.KeepsAll(),
          OtherScans.NONE,
          List.of());

  static final int VECTOR_MAGIC = 0xD1D33964;

  interface Rows {
    void accept(String file, Batch batch) throws IOException;
  }

  /** Passes each batch of some Parquet files, with the key of its file. */
  void read(List<InputFile> files, TableFormat format, Rows rows) throws IOException {
    if (files.isEmpty()) {
      return;
    }
    TaskGraph.Task all = TableFiles.of(files, format.options()).whole();
    try (Scan scan = format.open(source, all.payload(), all.start(), all.end(), null)) {
      for (Batch batch = scan.next(Batch.ROWS); batch != null; batch = scan.next(Batch.ROWS)) {
        if (batch.size() > 0) {
          rows.accept(Objects.requireNonNull(scan.file()), batch);
        }
      }
    }
  }

  /** Reads what {@link DeleteFileWriter#vectorOf} gives. */
  Roaring64NavigableMap read(DeletionVector vector) throws IOException {
    if (vector.offset() < 0
        || vector.length() < 3 * Integer.BYTES
        || vector.length() > Math.min(Integer.MAX_VALUE, vector.file().size() - vector.offset())) {
      throw damaged(vector, "does not lie within the file");
    }
    byte[] bytes;
    try (InputStream in = source.read(vector.file(), vector.offset(), vector.length())) {
      bytes = in.readAllBytes();
    }
    int checked = bytes.length - 2 * Integer.BYTES;
    CRC32 crc = new CRC32();
    crc.update(bytes, Integer.BYTES, checked);
    ByteBuffer frame = ByteBuffer.wrap(bytes);
    if (frame.getInt() != checked
        || frame.getInt() != VECTOR_MAGIC
        || frame.getInt(Integer.BYTES + checked) != (int) crc.getValue()) {
      throw damaged(vector, "fails its checksum");
    }
    var positions = new Roaring64NavigableMap();
    try {
      positions.deserializePortable(
          new DataInputStream(
              new ByteArrayInputStream(bytes, frame.position(), checked - Integer.BYTES)));
    } catch (IOException | RuntimeException e) {
      throw damaged(vector, "is no bitmap");
    }
    if (positions.getLongCardinality() != vector.rows()) {
      throw damaged(vector, "has another number of rows than its manifest says");
    }
    return positions;
  }

  private static BadInputException damaged(DeletionVector vector, String problem) {
    return new BadInputException(
        "%s: is damaged. The deletion vector at byte %d %s."
            .formatted(vector.file().key(), vector.offset(), problem));
  }
}
