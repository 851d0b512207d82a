package dev.mayfly.tables.write;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.file.BlockChecksums;
import dev.mayfly.formats.parquet.ColumnMetrics;
import dev.mayfly.formats.parquet.ParquetWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one data file as a segment, with a {@link WrittenFile} as its note. */
final class DataFileWriter {
  private static final long FILE_BYTES = 128 << 20;

  /** A commit holds the notes of all its files, so 40 TB must come in fewer than 100,000. */
  private static final long FILE_BYTES_OF_A_VERY_LARGE_JOB = 1L << 30;

  // With these three, a note stays within TaskContext.NOTE_BYTES.
  private static final int MOST_COLUMNS_WITH_METRICS = 100;
  private static final int MOST_GROUPS = 128;
  private static final int MOST_PARTITION_BYTES = 2048;

  private final FileLayout layout;
  private final TaskContext context;
  private final List<byte @Nullable []> partition = new ArrayList<>();
  private final long fileBytes;
  private final ObjectWriter object;
  private final BlockChecksums stream;
  private final ParquetWriter parquet;

  /** Starts a file of the partition whose values are the one row of {@code key}. */
  DataFileWriter(FileLayout layout, Batch key, TaskContext context, long groupBytes)
      throws IOException {
    this.layout = layout;
    this.context = context;
    if (key.usedBytes() > MOST_PARTITION_BYTES) {
      throw new BadInputException(
          "A row's partition values in %s take over %d bytes. Partition long text by truncate or bucket."
              .formatted(layout.table(), MOST_PARTITION_BYTES));
    }
    for (int index = 0; index < key.width(); index++) {
      Vector value = key.column(index);
      partition.add(value.isNull(0) ? null : SingleValues.of(value, 0));
    }
    object = context.createTableFile(WrittenFile.EXTENSION);
    fileBytes = context.isInAVeryLargeJob() ? FILE_BYTES_OF_A_VERY_LARGE_JOB : FILE_BYTES;
    stream = new BlockChecksums(object);
    parquet =
        ParquetWriter.openForTable(
            layout.columns(), layout.fields(), layout.style(), stream, groupBytes);
  }

  /** Takes rows that start with the table's columns. */
  void write(Batch rows) throws IOException {
    parquet.write(rows);
  }

  boolean isFull() {
    return stream.size() >= fileBytes || parquet.groupOffsets().size() >= MOST_GROUPS;
  }

  void finish() throws IOException {
    parquet.finish();
    List<ColumnMetrics> bounded =
        parquet.metrics().stream().limit(MOST_COLUMNS_WITH_METRICS).map(this::bounded).toList();
    WrittenFile note =
        new WrittenFile(
            partition, bounded, parquet.groupOffsets(), layout.orderId(), stream.checksums());
    context.annotate(object.finish(parquet.rows()), note.encode());
  }

  private ColumnMetrics bounded(ColumnMetrics exact) {
    int column = 0;
    while (layout.fields().get(column).id() != exact.fieldId()) {
      column++;
    }
    Type type = layout.columns().type(column);
    return new ColumnMetrics(
        exact.fieldId(),
        exact.bytes(),
        exact.nulls(),
        exact.nans(),
        SingleValues.bound(type, exact.least(), false),
        SingleValues.bound(type, exact.most(), true));
  }
}
