package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.formats.parquet.ParquetWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntSupplier;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns of several pages, whose nulls, widths and numbers of values change along the way. */
class RandomWritesTest {
  private static final Schema SCHEMA =
      Schema.parse("a BIGINT, b INTEGER, c DOUBLE, d VARCHAR, e BOOLEAN, f ARRAY(BIGINT)");
  private static final int ROWS = 120_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void batchesOfAnySizeMakeOneFileWithTheRowsAndTheirBounds(int seed) throws IOException {
    Random random = new Random(seed);
    List<Row> rows = rows(random);
    byte[] file = write(rows, () -> 1 + random.nextInt(Batch.ROWS));
    assertThat(Arrays.mismatch(file, write(rows, () -> 1))).isEqualTo(-1);

    MemoryTable table = new MemoryTable(SCHEMA).with("a.parquet", file);
    List<Row> read = table.rowsUnderChurn(0, table.size(), Batch.ROWS, random);
    assertThat(read).hasSameSizeAs(rows);
    for (int row = 0; row < ROWS; row++) {
      assertThat(read.get(row)).as("row %d", row).isEqualTo(rows.get(row));
    }

    List<ColumnChunk> chunks = chunksOf(file);
    for (int column = 0; column < SCHEMA.size() - 1; column++) {
      assertThat(chunks.get(column).getMeta_data().getStatistics().getNull_count())
          .isEqualTo(ROWS - valuesOf(rows, column).size());
    }
    Statistics stored = chunks.getFirst().getMeta_data().getStatistics();
    LongSummaryStatistics bounds =
        valuesOf(rows, 0).stream().mapToLong(Long.class::cast).summaryStatistics();
    assertThat(littleEndian(stored.getMin_value()).getLong()).isEqualTo(bounds.getMin());
    assertThat(littleEndian(stored.getMax_value()).getLong()).isEqualTo(bounds.getMax());
  }

  private static List<Row> rows(Random random) {
    List<Row> rows = new ArrayList<>();
    while (rows.size() < ROWS) {
      int values = 1 << random.nextInt(16);
      int first = 1 + random.nextInt(100_000);
      int width = random.nextInt(3) * random.nextInt(25);
      double absent = List.of(0.0, 0.0, 0.3, 1.0).get(random.nextInt(4));
      for (int left = random.nextInt(15_000); left > 0 && rows.size() < ROWS; left--) {
        int value = first + random.nextInt(values);
        String text = value % 50 == 0 ? "" : "x".repeat(width) + value;
        Object[] row = {
          value * 317_811L, -value, value / 8.0, text, value % 3 == 0, List.of((long) value)
        };
        Arrays.setAll(row, column -> random.nextDouble() < absent ? null : row[column]);
        rows.add(Row.of(row));
      }
    }
    return rows;
  }

  private static byte[] write(List<Row> rows, IntSupplier sizes) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    BatchWriter writer = ParquetWriter.open(SCHEMA, file, 64 << 20);
    Batch batch = new Batch(SCHEMA.types());
    for (int from = 0; from < rows.size(); from += batch.size()) {
      batch.clear();
      rows.subList(from, Math.min(rows.size(), from + sizes.getAsInt())).forEach(batch::append);
      writer.write(batch);
    }
    writer.finish();
    return file.toByteArray();
  }

  private static List<Object> valuesOf(List<Row> rows, int column) {
    return rows.stream().map(row -> row.get(column)).filter(Objects::nonNull).toList();
  }

  private static List<ColumnChunk> chunksOf(byte[] file) throws IOException {
    int footer = littleEndian(file).getInt(file.length - 8);
    var in = new ByteArrayInputStream(file, file.length - 8 - footer, footer);
    return Util.readFileMetaData(in).getRow_groups().getFirst().getColumns();
  }

  private static ByteBuffer littleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
